# A pending increment put two budgets into one period

- **Found by** an independent tester (a model), as a lead. The accounts renewed during an outage, and the old increment left afterwards.
- **Cause.** An increment was charged to the period of its seal, which could end before it was sent.
- **Fix.** A period lasts until no increment is pending.
- **Test.** `test_period_lasts_until_its_pending_increment_is_settled`.
- **Cost.** Such an outage postpones all later renewals of that store.
