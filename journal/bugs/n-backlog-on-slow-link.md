# N3: a backlog on a slow link never drained

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The terminal stayed offline, with a growing queue.
- **Cause.** Each batch of 1,000 reports exceeded the timeout of 1 s, and each failure requeued earlier batches.
- **Fix.** A batch's size follows its duration, and the timeout is 5 s. The terminal refreshes and reconnects between batches, and resends only after the agent's restart.
- **Tests.** `test_backlog_drains_and_recalls_arrive_on_a_slow_link`.
- **Cost.** The first 1,000 reports of a backlog take six requests.
