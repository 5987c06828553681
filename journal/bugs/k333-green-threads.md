# K333: under eventlet the background thread died, and `close()` raised after 60 s

- **Found by** an independent tester (a model).
- **Cause.** eventlet removes `select.poll`, and the wait between two steps was outside the thread's error handling.
- **Fix.** A store refuses to open without `poll`, and an error in the wait is handled like one in a step. A store under gevent's full patches, and a terminal
  under either library, have tests with the real libraries.
- **A second case.** `patch_all(thread=False)` gives real threads gevent's `SimpleQueue`, and every worker died with `LoopExit`. Both clients refuse partial patches.
- **Rejected.** Supporting eventlet with another poller: SQLite's calls would still block all green threads, so decisions would wait for the disk.
  gevent has that weakness too, but worked in 0.3.0, so it stays allowed and docs/client.md says so.

## A `close()` that raised after 60 s, in a day without redemptions (not reproduced)

The report had no stack. `close()` takes the lock of decisions before its timeout starts, so the thread was not stuck in the learner at that moment.

| Candidate | Finding |
|---|---|
| A NaN download interval kills the thread in its wait | The model's decoder refuses NaN. Any error in the wait did have exactly this symptom, and no longer has |
| A step fails repeatedly, and its tracebacks fill a pipe that nobody reads | Possible. A repeated error is now logged once |
| An fsync of over 60 s on a shared machine | Possible, and the error is then right |

The error now includes the thread's stack.
