# A full disk stopped the hourly backups for good

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Cause.** Expired backups were deleted only after a successful one, and each failure left a temporary file.
- **Fix.** They are deleted first, except the newest. A failed write removes its file.
- **Test.** `tests/admin/test_backup_timer.py`, which runs the unit's command without systemd.
- **Cost.** One more backup is kept.
