# A checkout waited seven times its timeout for a ranking

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With 1,000 offers and 1 Mbit/s to the agent, a checkout after a new view took 365 ms instead of 50.
- **Cause.** A socket's timeout limits each read, and each segment arrived in time.
- **Fix.** All reads and writes of a checkout share one deadline.
- **Test.** `test_checkout_does_not_wait_for_a_reply_that_arrives_in_small_parts`.
- **Cost.** On such a link, the terminal decides alone until its next refresh, for about a second per view.
