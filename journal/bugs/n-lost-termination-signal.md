# A replica and four other commands could ignore SIGTERM

- **Found by** a developer (a model), in a search for the mistake of [the agent](n-agent-ignores-sigterm.md).
- **Symptom.** If SIGTERM reached the estimator and a briefly paused core together, the replica closed its port and never exited, in 3 of 3 runs.
  `cluster up`, `fleet` and a starting agent lost a signal that a test sent inside a finalizer. `fleet` then ignored all later ones, and `demo` has the same handler.
- **Cause.** A `TaskGroup` drops a cancellation that coincides with a child's error, and the publisher took that error for a reason to restart.
  On Python 3.11, `asyncio.wait_for` drops one that coincides with its result. Python also discards an exception from a finalizer or a handler of `os.fork`.
- **Fix.** The publisher uses `asyncio.wait`, and the linter bans `asyncio.wait_for`. `retry_discarded_interrupts` raises a discarded interrupt again.
  An independent tester (a model) then found that a hung `settings_path` prevented the exit too. Its calls now run in daemon threads.
- **Tests.** `tests/server/test_termination.py`.
- **Cost.** An exit can interrupt a write of `settings.backup`, which leaves the previous copy.
