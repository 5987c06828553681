# K79: a busy terminal never reconnected

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** It kept deciding offline beside a healthy agent.
- **Cause.** It reconnected only once its queue was empty.
- **Fix.** It reconnects with each refresh, before it sends reports.
- **Tests.** `test_busy_terminal_reconnects`.
- **Cost.** None.
