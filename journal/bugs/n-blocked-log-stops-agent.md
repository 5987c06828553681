# An agent whose standard error blocked accepted no connection

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With a full pipe, the agent stopped answering once its link dropped. Since [an earlier fix](n-agent-ignores-sigterm.md), it ignored SIGTERM too.
- **Cause.** The accepting thread logs the store's errors.
- **Fix.** The agent uses the replicas' non-blocking log handler.
- **Test.** `test_agent_serves_and_stops_while_its_standard_error_blocks`.
- **Regression.** The next tester found that a path which is not UTF-8 then ended the agent. The handler now escapes it, and writes
  nothing if standard error was closed at the start (`test_log_handler.py`).
- **Cost.** One more thread in the agent. Above 10,000 waiting lines, new ones are dropped.
