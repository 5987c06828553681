# A repeated command hid an earlier revocation in a late copy

- **Found by** a developer (a model), after extending the stateful test. A revocation from the API was only in another replica's copy, and a later
  command only in the records. After the restore, the token worked again.
- **Cause.** Repeating change 21 counted as including change 20, so the copy seemed outdated. A copy that had both could also give a
  store's masked rows to the store that had taken its index.
- **Fix.** The epoch records where the first gap is, and the number of each repeated write after it. An index that a copy assigns to
  another store is not trusted. A tester of this fix found that an offer from the late copy escaped its recorded recall, which now applies.
- **Test.** `test_late_copies_fill_the_gaps_between_repeated_changes`, `test_late_copy_gives_no_rows_to_the_store_that_took_a_lost_index`,
  `test_recorded_recall_applies_to_an_offer_from_a_late_copy`.
- **Cost.** One more entry per ID of such a command. Rows with an untrusted index wait for their resend.
