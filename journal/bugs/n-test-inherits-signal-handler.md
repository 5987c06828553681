# `make test` could hang in a process pool

- **Found by** a developer (a model), in a run on two busy cores.
- **Symptom.** `test_totals_check_detects_a_lost_and_a_repeated_increment` waited in `Pool.terminate` for a worker that had survived SIGTERM.
- **Cause.** An earlier test had run a command in the same process, which left its SIGTERM handler. Python clears a child's pending signals after
  a fork, so a handled signal that arrives early is lost. The demo ends its forked stores with SIGKILL.
- **Fix.** Each test starts with the default action.
- **Test.** None of its own. On one core, the first child survived `terminate()` with a handler, and none of 300 without.
