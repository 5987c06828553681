# One invalid scan stopped the reports of `terminal.mjs`

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After a scan of over 128 characters, the agent refused every batch, also after a restart.
- **Cause.** `recordOutcome` queued any value.
- **Fix.** It returns `false` for a text that the agent would refuse, and throws for a wrong type. `selectOffer` checks its key too.
- **Tests.** `test_javascript_example_queues_no_report_that_the_agent_would_refuse`.
- **Cost.** None.
