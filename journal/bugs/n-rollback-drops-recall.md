# The way back dropped a recall of several offers

- **Found by** an independent tester (a model) of the operator's tools. After `offers pause tea promo` and the way back, tea was active.
- **Cause.** An old release skips a whole change if one of its IDs is unknown, and the conversion copied each change as one row.
- **Fix.** It writes one row per offer or store. Of an import, it omits only [unsupported fields](n-rollback-retires-offer.md).
- **Test.** `test_converted_recall_does_not_depend_on_the_other_ids_of_its_change`.
- **Cost.** None.
