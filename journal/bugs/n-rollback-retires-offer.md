# The way back to 0.1 retired a listed offer

- **Found by** an independent tester (a model) of the operator's tools. Importing it again undid its recall.
- **Cause.** The conversion omitted an offer with a newer field, and kept `--retire-missing`.
- **Fix.** It omits only the field. An offer with `segments` or `max_view_age_s` is paused, because 0.1 cannot limit it.
  A tester of this fix found that a recorded resume undid that, so it is omitted too (`test_offer_that_was_paused_for_its_limit_is_not_resumed`).
- **Test.** `test_converted_recall_does_not_depend_on_the_other_ids_of_its_change`, `test_offer_is_paused_for_a_release_that_cannot_limit_it`.
- **Cost.** The operator must resume such an offer.
