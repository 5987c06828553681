# A terminal that became silent late in a hold was not awaited

- **Found by** an independent tester (a model) of the clients, by reading.
- **Symptom.** If a terminal became silent in minute 29 of another's silence, the agent sealed without its redemptions a minute later.
- **Cause.** All terminals shared one timer of 30 minutes.
- **Fix.** Each terminal's first silence extends the hold, to at most 60 minutes in all, so that a store with unreliable terminals still shares.
- **Tests.** `test_terminal_that_becomes_silent_during_a_hold_is_awaited_too`.
- **Cost.** A seal can be 60 minutes late instead of 30. A suspend of the agent still counts toward both limits.
