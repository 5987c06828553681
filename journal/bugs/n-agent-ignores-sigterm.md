# An agent could ignore SIGTERM

- **Found by** one timeout of `test_token_outlives_the_state_directory_and_can_be_replaced`.
- **Symptom.** The agent logged "release unlocked lock" and kept serving.
- **Cause.** The signal raised `KeyboardInterrupt` inside `Thread.start`, where it became a `RuntimeError`. The server took that for a failed request.
- **Fix.** While the agent serves, a signal only sets a flag, which the server checks between requests.
- **Tests.** `test_signal_during_the_start_of_a_request_stops_the_agent`.
- **Cost.** An idle agent stops up to 0.5 s later.
