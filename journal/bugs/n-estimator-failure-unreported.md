# A failing estimator was reported nowhere (with X10 and X11)

- **Found by:** Independent testers (models) of operations, and a review of the promises.
- **Symptom:** `status` exited with 0 while the estimator crashed at every start. No alert fired if it had never
  published. Two alerts named no next step.
- **Cause:** Only the leader's log had the failure, and the alert's metric was absent before the first model.
- **Fix:** The leader logs a second consecutive failure, and a run of over two minutes. `status`, the dashboard and a
  gauge that always exists show that, and ten minutes without a run.
- **Test:** `tests/admin/test_dashboard.py`, which kills the estimator of a real replica, and
  `tests/coordinator/test_estimates.py`.
- **Cost:** One log record for each new failure, and `status` can exit with 3 while all replicas serve.
