# N1: a checkout that timed out was decided twice

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The agent's decision was never served, but was learned and uploaded as not redeemed.
- **Cause.** The terminal abandoned the request, and could not name it to the agent.
- **Fix.** Checkouts carry an ID, which the terminal withdraws through its queue. The store saves each stream's last checkout, removes its decisions from the learner, and counts a shared one as ineligible. A request that comes after its withdrawal is refused.
- **Tests.** `test_withdrawals.py`, `test_checkout_that_times_out_is_not_uploaded`.
- **Cost.** One small row per active terminal and snapshot. The customer of a withdrawn shared decision is still charged.
