# K110: `overloaded` refusals were in no metric

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** Most of 30 concurrent downloads got 503, and `fedbandit_responses_total` did not change.
- **Cause:** Only the core counted responses, and the ingress workers refuse by themselves.
- **Fix:** A worker's heartbeat carries the counts of its own refusals, of every status.
- **Test:** `tests/coordinator/test_ingress.py`.
- **Cost:** A few bytes in each heartbeat, and the counts are up to a second late. None in recovery time, disk or availability.
