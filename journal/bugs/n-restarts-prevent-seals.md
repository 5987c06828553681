# An agent that restarted often never sealed

- **Found by** an independent tester (a model) of the clients, as a lead.
- **Symptom.** An agent that was killed every 25 s uploaded nothing, and showed no error. After a terminal had been removed without
  closing, a restart every 30 minutes was enough.
- **Cause.** Each start holds seals for the terminals, and the limit on a hold began anew in each process.
- **Fix.** The agent saves the duration of its hold, so the limit of 60 minutes covers restarts. Downtime does not count, and terminals
  have at least 10 s after each start. The duration depends on no report.
- **Test.** `test_restarts_of_the_agent_do_not_prolong_a_hold_beyond_its_limit`. A real agent that was killed every 25 s
  uploaded after 64 minutes. Without the fix, it had not after 67.
- **Cost.** One unsynced write a second during a hold. An agent that never runs for a minute seals once an hour, and then
  omits any backlog that its terminals have not delivered.
