# K219 (2): A single replica on an old disk served without acknowledged increments

- **Found by** an independent tester (a model) of the core.
- **Symptom.** After a rollback of the whole disk, the replica served in the same epoch. A store that missed its increment reported
  that locally, and never resent it. A recall made after the copy was undone.
- **Cause.** Nothing on an old disk shows that it is old. Only the stores know.
- **Fix.** Each view carries a witness: version, number of changes and the store's merged increments, with a keyed BLAKE2s hash. The key
  derives from `cluster_id`, which is random, survives restores and never reaches a store. A store saves the witness with its view and
  returns it. If a valid one exceeds the state after a quorum read, the replica logs `ReportRollback`. Every replica then refuses stores
  until a new epoch, also after a restart. The admin API stays up, so that `status` can name the remedy.
- **Cost.** About 25 bytes in each request and reply, and one hash per view. The signature is verified only if the witness is ahead.

| Option | Why not |
|---|---|
| An unsigned version, and a stop once several stores are ahead | A low threshold lets two stolen tokens stop 120,000 stores. A high one misses a rollback that lost three increments |
| The version alone | Ticks advance the position by one a second, so an old log soon catches up |
| A key from the admin token's hash | A rollback across a rotation would make every witness invalid, and that is the worst rollback |
| A marker file, and an exit | `status` could not say why, and each replica would need its own witness |

A notice has a witness of its own, without a store, because a store can know of a recall only through it. The store keeps that one
in memory until its next view. A witness of a later epoch counts too: the disk is then from before a restore.

- **Limit.** Until the first witness arrives, other stores can get an old view. A store rejects a version below its own, so only one that
  saw nothing of the lost history, or comes after the position has caught up and runs 0.3.0, accepts it. What the old log acknowledges
  meanwhile survives the forced start.
- **Tests.** `tests/coordinator/test_witnesses.py`. They replace two expected failures at the level of the log, which nothing there can pass.
