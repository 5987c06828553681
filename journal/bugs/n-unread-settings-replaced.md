# A copy of the settings was replaced before it was read

- **Found by** a developer (a model), who checked what an [unwritable path](n-unwritable-settings-path.md) can lose. If the disk was mounted
  late, or the file belonged to another user, a restore revived a revoked token although the copy with the revocation had survived.
- **Cause.** The replica read its copy once, at the start, and both it and the restore then wrote over an unread one. A hung write raised no warning.
- **Fix.** The replica reads again before each write: a tester showed that a writable mount point causes no failure. An unreadable file stays, and `status` warns of it and of a write that takes 30 s.
- **Test.** `tests/coordinator/test_settings_mirror.py`, `test_restore_does_not_replace_a_copy_of_the_settings_that_it_cannot_read`.
- **Cost.** One read per write. The operator must repair or remove a file that stays unreadable.
