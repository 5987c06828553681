# N1102: a rolled-back replica refused an editor's pause

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** `offers pause beer tea` from an editor's own directory failed with "unknown" if beer was newer than the image. A user who was newer than the image got "ask an admin". Neither error named the rollback.
- **Cause.** The replica checked IDs against the old log, and only `changes.sqlite` could hold a recall of another ID.
- **Fix.** From cluster version 6, a replica that knows of its rollback logs an authorized recall with any IDs. Its audit entry holds the whole recall, and the next restore applies it after the merge. The command line names the IDs
  that may be misspelt. Before that version it submits the known IDs, and its error names the others.
- **Unknown tokens.** A request that no replica can authenticate must change nothing, so that pause stays refused. The error now names the rollback and the remedies. The fix of K571 had recorded a recall for *any* unknown
  token in `admin.toml`, also a wrong or replaced one. That path is removed.
- **Test.** tests/admin/test_deferred_recalls.py. The tester's script now finds beer and tea paused. It still fails for milk, which the unknown user pauses.
- **Still open.** `test_pause_with_a_token_that_the_log_has_lost_is_deferred` needs tokens that a replica can verify without its log. `test_api_defers_the_pause_of_a_lost_offer_before_the_finalization` needs a rule that 0.4.0 would replay differently.
- **Cost.** A new kind of audit difference, `deferred_recall`. After `token rotate` in the lost history, the admin must force the start before pausing.
