# A token rotation stopped a store on 0.1

- **Found by** an independent tester (a model) of the operator's tools. Its new `store.toml` had an offer with `max_view_age_s`, which 0.1 refuses.
- **Cause.** Only downloads omitted the later fields.
- **Fix.** So does the file of a store that has had contact and has not stated a later version. Without contact, that holds if an old release
  enrolled it. Such a file pauses the offers with `max_view_age_s`, which has the same effect before the first view.
- **Test.** `test_file_of_a_store_on_release_0_1_has_only_the_fields_of_that_release` and `test_store_on_release_0_1_can_read_a_new_file_before_its_first_contact`.
- **Cost.** Until its first view, a store that 0.2 enrolled also lacks `prior_rate` and the holdout's uniform choice.
