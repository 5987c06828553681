# A wiped store understated its lifetime ε

- **Found by** an independent tester (a model), as a lead. After three spent periods and a wipe, `lifetime_epsilon` was 1.
- **Cause.** All foreign grants were charged to the current period, whose cost is capped at the limit.
- **Fix.** The excess counts for the earlier periods, up to one limit for each of the coordinator's.
- **Test.** `tests/client/test_restored_budget.py`.
- **Cost.** With customer keys, the figure is an upper bound.
