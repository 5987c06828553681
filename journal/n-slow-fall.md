# With delays of days, a store keeps a fallen offer for a whole window (open)

- **Found by** an independent tester (a model) of the learner's fixes.
- **Symptom.** With a window of 7 days and delays of 0.5 to 3 days, 18 of 18 stores of small chains kept an offer for 7 to 10 days after it had
  fallen from 9% to 2%. With a window of 3 days, they dropped it within 4.
- **Cause.** Probably `late_share` in `weigh_open_buckets`: within the window, a bucket that contradicts older evidence gets almost no weight,
  because a batch may be late. That was read, not isolated.
- **Not tried.** A fix must still pass `test_store_keeps_its_best_offer_while_a_nightly_import_is_a_day_late`.
- **Tests.** `test_stores_drop_a_fallen_offer_once_its_reports_have_arrived`, as an expected failure.
- **Cost.** None.
