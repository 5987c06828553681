# A read error on `identity` ended the replica

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With EIO on `identity`, the replica exited although `identity.copy` was intact.
- **Cause:** Only a missing or damaged file led to the copy.
- **Fix:** A read error does too, and the file is rewritten. It is raised, with the path, only if no copy can be used.
- **Test:** `test_unreadable_identity_file_is_read_from_its_copy`.
- **Cost:** None.
