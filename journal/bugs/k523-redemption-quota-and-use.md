# K523: a redemption quota and its use expired separately

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** A returning offer got 0 prints, or 300 redemptions of 200.
- **Cause.** The quota was in a row that expired after 30 days. The use was the learner's evidence, which stays for 1,000 retired offers.
- **Fix.** The row counts what the learner's redemptions have risen by since it was created, and pacing subtracts the rest. Rows stay for 85 days.
- **Test.** tests/client/test_leases.py.
- **Cost.** [The design](../design/cap-accounting.md#costs) lists it.
