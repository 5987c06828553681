# `TerminalClient.close()` raised `ValueError` when its agent was silent

- **Found by** an independent tester (a model), in `experiments.promise_check`: a terminal got SIGTERM while its link to the agent held all bytes, and exited with 1.
- **Cause.** `close` gives two threads one deadline of 10 s. If the first used it up, the second got a negative timeout. `Thread.join`
  accepts that, but the queue that replaced it in 447dc552 does not. `close` then neither waited for the last save, nor raised the
  `StorageError` that reports lost outcomes. Release 0.3.0 did not have it.
- **Fix.** `BackgroundTask.stop_thread` takes a negative timeout for 0. No other timeout in `src` is a bare difference of times.
- **Test.** `test_close_saves_or_reports_its_queue_when_the_agent_is_silent`, with and without `state_path`. Both failed before.
