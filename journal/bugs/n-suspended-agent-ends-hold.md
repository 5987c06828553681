# A suspended agent stopped waiting for its terminals

- **Found by** an independent tester (a model) of the clients, as a lead.
- **Symptom.** An agent that was suspended during a hold sealed at once after it resumed, without its terminals' redemptions.
- **Cause.** The hold's limit counted time in which no terminal could deliver.
- **Fix.** The registry runs every 0.5 s, so a gap of over 5 s is a suspension, and the hold omits it.
- **Test.** `test_suspension_of_the_agent_does_not_count_towards_a_hold`.
- **Cost.** A seal is later by the suspension.
