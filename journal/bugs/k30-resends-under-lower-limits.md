# K30: Resends under lower limits

- **Found by** an independent tester (a model) of the operator's tools. After `set-budget` lowered a limit, a restore refused acknowledged increments for good.
- **Cause.** Resends were checked against the restored state's limits, and the store gave up a refused one.
- **Fix.** Within the allowance, a resend is charged but not refused. The allowance follows logged time instead of one host's clock, and also extends the retained gaps (K54). A store sends a refused resend to the next epoch.
- **Test.** `tests/coordinator/test_resends.py`.
- **Cost.** Within the allowance, a false resend skips the coordinator's limits: 7 increments after the restore of a backup that is an hour old. Only a modified client sends one, and it could publish its data anyway. No check can tell, because the grants are what was lost. Log and snapshot format 4.
