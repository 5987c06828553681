# A terminal that is killed during a checkout leaves an unserved decision (open)

- **Found by** an independent tester (a model) of the clients, as a lead.
- **Symptom.** The agent keeps the decision, and counts it as not redeemed. The table has 30 pauses of a real agent per row.
- **Cause.** A withdrawal is a report, which the terminal saves within 0.5 s after the timeout.
- **Test.** `test_checkout_of_a_killed_terminal_is_withdrawn`, as an expected failure.
- **Cost.** None.

| The terminal is killed | Withdrawn | Unserved and kept |
|---|---|---|
| Never | 30 | 0 |
| 1 s after the pause began | 30 | 0 |
| While it waits for the reply | 0 | 30 |

**Why no fix is possible.** A terminal that is killed just before it prints a coupon has sent and saved the same as one that is killed
just afterwards. Withdrawing the last checkout at each restart would mostly delete a printed coupon, and lose its redemption.
A write before each `select_offer` returns would make checkouts wait for the disk, and would only narrow the interval.

**Failed attempt.** The agent could skip a checkout whose connection is already closed. A real terminal made checkouts in a loop, and was killed
30 times per row. The check helps only if the agent hangs too, and would refuse every client that half-closes its connection, so it was not kept.

| The agent | Unserved decisions | Found by the check |
|---|---|---|
| Runs | 22 | 0 |
| Is paused during the kill | 30 | 26 |
