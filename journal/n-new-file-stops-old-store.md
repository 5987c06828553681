# A token rotation stopped a store on 0.1

- **Found by** an independent tester (a model) of the operator's tools. Its new `store.toml` had an offer with `max_view_age_s`, which 0.1 refuses.
- **Cause.** Only downloads omitted the later fields.
- **Fix.** So does the file of a store that has had contact and has not stated a later version.
- **Open.** A store that has never had contact cannot be told from a new one, which needs those fields
  (an expected failure in `tests/compatibility/test_upgrade.py`).
- **Test.** `test_file_of_a_store_on_release_0_1_has_only_the_fields_of_that_release`.
- **Cost.** None.
