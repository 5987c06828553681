# A late copy of the settings merged every batch twice

- **Found by** an independent tester (a model) of privacy. The totals held 221 decisions instead of 111, after a restore in which the copy named the
  aggregator only after its replay.
- **Cause.** The state did not record whose batches it had merged, so it took the key for a new aggregator and restarted the numbers.
- **Fix.** `MergeCohorts` names its aggregator. The numbers restart only for another key, and a batch of another aggregator is ignored.
- **Test.** `test_batches_count_once_whenever_the_settings_name_their_aggregator`.
- **Cost.** 66 bytes per batch in the log.
