# The way back gave no warning of a revoked store's missing increments

- **Found by** an independent tester (a model) of the operator's tools. The store had 0 of 1 increments, and no command reported it.
- **Cause.** The revocation is repeated before the resend, and the old releases lack [the restore's warning](k43-revoked-store-increments.md).
- **Fix.** A revoked token stays refused, since it may be stolen. `tools/convert_changes.py` names the stores that the recorded changes
  leave without a token. After `stores rotate-token` and the new `store.toml`, a real agent resent its increment, on both 0.1 and 0.2.
- **Test.** `test_conversion_names_the_revoked_stores_that_cannot_resend`.
- **Cost.** The increments are missing until then. The conversion does not read the backup, so it also names stores that lack none.
