# A wiped or copied store reused the sequence numbers that a restore had lost

- **Found by** an independent tester (a model), as a lead from a recorded history with a clone and a restore. The original's
  resend was refused. With a wipe between two restores, the store skipped its resends without an error.
- **Cause.** The second state continued from the restored ledger's highest grant.
- **Fix.** The ledger gives a bound that rises by at least one per upload interval since the chain began, so it needs no lost state. A store that
  is new, is a copy or has seen another copy's grant continues above it, and the resends fill the gap.
- **Test.** `tests/client/test_restored_budget.py`.
- **Cost.** Such a store offers all its increments again at the next restore. A snapshot that cannot tell that it is one does not skip.
