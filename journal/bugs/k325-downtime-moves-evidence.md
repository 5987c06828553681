# K325: A long downtime moved a store's evidence forward

- **Found by:** an independent tester (a model).
- **Symptom:** A store that was off for over 3 days kept serving an offer that the view showed as fallen.
- **Cause:** Elapsed time omits such a downtime, so the campaign offset grows by it. The learner took every change of that
  offset for a corrected clock, and moved its buckets past the fall.
- **Fix:** While the timeline has missing time, a step of an hour or more leaves the buckets where they are. The learner
  saves that downtime, so that a late report still finds its bucket, and so that a view can undo a wrong wall clock.
- **Test:** `test_evidence_keeps_its_date_across_a_downtime_of_five_days`, and
  `test_evidence_from_before_a_long_downtime_keeps_its_date`.
- **Limit:** Only the last downtime is kept. A report for a decision from before an earlier one goes to a later bucket.
