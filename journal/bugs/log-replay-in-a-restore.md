# A restore crashed on the log that it was meant to replace

- **Found by** an independent tester (a model), with the [crashing token rotation](change-digest.md).
- **Cause.** `backup restore` replays the local log for its settings, in its own process, and caught only the product's errors.
- **Fix.** A forked child replays it. An interval timer with the default action ends a step after 60 s, also inside C code. After a
  crash, a timeout or an exception, a second child replays the entries before the failed one. That is a lagging replica's state, so
  `replicas force-start` can use it too. Both commands name the positions that they left out, and the cause.
- **Rejected.** Skipping only the failed entry: later ones would apply to a state that no replica had. A watchdog thread: it needs the GIL.
- **Cost.** The state is encoded once and decoded twice. A forced start still refuses a record that this release cannot decode, since another release can.
- **Test.** `test_recovery_uses_the_log_up_to_an_entry_that_cannot_be_replayed`.
