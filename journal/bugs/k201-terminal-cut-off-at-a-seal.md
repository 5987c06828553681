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

- **Nights.** At first, each increment that fell due while a terminal was switched off without `close()` was discarded at once. An independent
  tester (a model) found that this includes every night, also for an increment that had waited a week for its outcomes. The seal now waits for
  a missing terminal for one more outcome window, at most 2 days. A fixed wait of 2 days would stop a chain with immediate outcomes for that long.
- **Cost.** A removed terminal costs one increment and that wait. So does a killed one without `state_path`, whose ID changes.
- **Limit.** A terminal that stays cut off through a later increment, and scans coupons that other terminals printed, still lowers that one.
- **Tests.** `test_terminal_registry.py`.
