# K46: `set-privacy` did not switch, and `write-configs` reverted an edit

Found by independent testers (models) of privacy and of the operator's tools. Both happened after `aggregator_key` was
edited in a store.toml.

**Cause.** A value counted as edited only if it had never been issued, and an edit also overrode `set-privacy`.

**Fix.** An existing file keeps its whole `[privacy]` table. Only `set-privacy` replaces the key, and it always does.

**Test.** `tests/admin/test_deployment_files.py`: `test_edited_privacy_mode_stays_until_set_privacy`.

**Cost.** An interrupted `set-privacy` is completed by repeating it, and no longer by `write-configs`.
The command writes each file twice.
