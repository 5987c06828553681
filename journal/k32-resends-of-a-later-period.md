# Resends of a later period

- **Found by** an independent tester (a model) of the operator's tools. After a restore, resends got `too_early` for a whole budget period.
- **Cause.** The restored period index was lower than the one that the resend named.
- **Fix.** Such a resend is charged to the current period.
- **Test.** `tests/coordinator/test_resends.py`.
- **Cost.** That period can show more than its limit.
