# K571, K573: a forced start or a restore dropped confirmed changes

- **Found by** an independent tester (a model). After a rollback, a pause or a revocation was lost without a message. An unrelated command deleted the only copy of a recall. A restore undid `time correct`.
- **Cause.** Histories were compared by their counts, in the restore and in `changes.sqlite`. A replica that knew of its rollback still took changes. Only the restore command read a copy's correction.
- **Fix.** That replica refuses changes. [Forks are merged](../design/forked-histories.md) by command ID, a copy is deleted only once another includes it, and `status` names what the cluster lacks. A replica whose late copy has a newer correction logs `set_time`, no earlier than the copy's time.
- **Test.** `tests/coordinator/test_forks.py`, `test_status_names_a_rollback_and_the_changes_that_it_has_lost`, `test_replica_that_knows_of_its_rollback_confirms_no_change`.
- **Cost.** That also refused a pause, which [is now deferred](../design/deferred-recalls.md). The repeated correction appears in the trail under the admin token.
