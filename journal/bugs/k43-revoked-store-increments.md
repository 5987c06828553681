# K43: A restore silently lost a revoked store's increments

- **Found by** an independent tester (a model) of the operator's tools. Its ledger was empty, and nothing reported it.
- **Cause.** The restored state includes the revocation, so the store cannot resend.
- **Fix.** A revoked token stays refused, since it may be stolen. The copies of the settings hold each store's count of
  increments, so the restore and `status` report the gap, and the store fills it once it has a new token.
- **Test.** `tests/admin/test_recovery.py`.
- **Cost.** The increments are missing until then. The count is a lower bound, because uploads renew a copy only every ten
  minutes.
