# A restarted agent forgot a silent terminal

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** An agent restarted while a terminal was cut off for 4 minutes. Its increments had none of that terminal's 65 redemptions.
- **Cause.** A start without unreleased decisions deleted the saved terminals, although they can redeem later coupons too.
- **Fix.** Such a start keeps them.
- **Test.** `test_agent_that_restarts_without_unreleased_decisions_awaits_a_silent_terminal`.
- **Cost.** After each restart, an agent with terminals does not seal for 60 s, or for 30 minutes if one does not return.
