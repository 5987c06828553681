# K32: Resends of a later period

- **Found by** an independent tester (a model) of the operator's tools. After a restore, resends got `too_early` for a whole budget period.
- **Cause.** The restored period index was lower than the one that the resend named.
- **Fix.** Such a resend is charged to the period that it names, which the account then keeps until time reaches it. Charging
  the current one lost the charge once a slow clock was corrected (1 of 800 seeded histories).
- **Test.** `tests/coordinator/test_resends.py`.
- **Cost.** The account's period ends no earlier than the store's own, which also waits for a higher index.
