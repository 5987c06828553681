# N1101: a restore applied an old deferred recall over later changes

- **Found by** an independent tester (a model), on unchanged processes. The deferral of K571 had caused it.
- **How it showed.** After a forced start with an older `changes.sqlite`, `status` said that two recalls were not in effect, although they were. The next restore paused a resumed offer and revoked a store's new token.
- **Cause.** The record had a random command ID, so nothing tied it to the logged recall. Only an identical command removed it.
- **Fix.** The record's ID is derived from the logged command's. From cluster version 6, a restore applies the logged recall under that ID, so its receipt confirms the record. Before that, a later epoch whose trail has the logged
  command completes the record. A later command of the same type removes its IDs from a record, also if the present disk returns.
- **Test.** tests/admin/test_deferred_recalls.py: `test_forced_start_with_older_records_...` and `test_later_change_replaces_its_part_of_a_deferred_pause`. The tester's script passes.
- **Remainder.** A recall that no epoch has applied stays recorded despite a change on the pages. `status` names it until then, and says that the next restore applies it.
- **Cost.** One more pass over the audit trail in a restore.
