# K561: a store renewed its budget after the operator had ended renewal

- **Found by** an independent tester (a model). Customers paid ε = 1 twice in one period of the coordinator.
- **Cause.** The store compared the ledger's period with that of its *first* charge, and the ledger did not state the period's length. A customer could also pay twice without any change, if the coordinator's period rolled over before the store's.
- **Fix.** The ledger states `renewal_ms`, and the longer period binds. A renewal keeps the keys that were charged in the coordinator's current period, until that ends. This half also works with a coordinator of 0.4.0. The ledger already limited the keyless account.
- **Test.** `tests/client/test_budget_changes.py`, with random orders of changes, outages, restarts and old files.
- **Rejected.** Comparing with the period of the *last* charge. A store whose period lags charges somebody in each new period before its own ends, and would renew only every second time.
- **Cost.** 4 bytes of memory per charge, and up to 18 bytes in a ledger with K566's field. Stores of 0.4.0 keep the bug: the coordinator cannot know their customers.
