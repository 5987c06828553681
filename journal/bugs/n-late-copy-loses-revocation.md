# `finish-rotation` made a late copy of the settings lose a revocation

- **Found by** an independent tester (a model) of the operator's tools. After a restore and a command that changed no store, the revoked token was accepted.
- **Cause.** The merge kept whole offers and stores in every stripe that a new change had named.
- **Fix.** A restored epoch records which fields of which IDs its changes set, and the copy supplies all others. The merge also
  conflicts with every command that was planned before it, and adds the copy's command IDs.
  An import names the fields that it only copied from the catalogue. Comparing values instead would miss one that it sets to its old value.
- **Test.** `tests/coordinator/test_late_settings.py`, which compares random histories with the same changes without a restore.
- **Cost.** In a restored epoch, the state holds each changed ID once per group of fields.
