# A restore refused a granted increment whose store had not seen the new epoch

- **Found by** an independent tester (a model) of the core. After a lower limit, a restore and a restart of the store, its pending increment was dropped.
- **Cause.** The store named the epoch of its grant only if it knew a later one, so the coordinator did not waive its limits.
- **Fix.** It always names it. The coordinator already compares it with its own epoch.
- **Test.** `tests/client/test_restored_budget.py`.
- **Cost.** None.
