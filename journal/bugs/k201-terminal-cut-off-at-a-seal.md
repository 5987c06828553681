# K201: a terminal that was cut off for over 30 minutes had its redemptions uploaded as unredeemed

An agent cannot tell a terminal that is cut off from one that was removed, and must not ask whether it holds reports. Only its silence is public.

| Option | Result |
|---|---|
| Seal without it, as before | The chain learns a rate that is too low, and the budget is spent |
| Wait for ever | One removed terminal ends the store's sharing |
| Flag the increment as a lower bound | The estimator would give its sums no weight. It still costs the budget, needs a new format, and is lost in a masked cohort |
| **Discard the increment** | No wrong value and no cost. To the coordinator, the store was offline |

Only the last was built. A terminal that returns before the seal gets the usual 60 s for its backlog, and the increment is sealed. Before, its return was
not noticed. A missing terminal is forgotten with the increment, so one that was removed costs one increment.

- **Cost.** A terminal whose power is often cut without `close()` costs each increment that falls due while it is off.
- **Limit.** A terminal that stays cut off through a later increment, and scans coupons that other terminals printed, still lowers that one.
- **Tests.** `test_terminal_registry.py`.
