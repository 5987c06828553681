# On a slow disk, a redemption delayed the next request

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With fsyncs of 4 s, the request after a heartbeat came 7.2 s after a commit with a redemption, and 0.6 s without.
- **Cause.** The engine took any unsaved row as a sign that the reply had changed the state, and synced. Since K74's fix, a snapshot during a wait for the disk leaves the rows of new outcomes.
- **Fix.** It syncs only if handling the reply has changed a row.
- **Tests.** `test_outcome_during_a_wait_for_the_disk_changes_no_sync_and_no_request`.
- **Cost.** None.
