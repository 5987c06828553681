# K525: a flyer evicted its own rounds

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** A store that was closed for two minutes lost 612 offers, at 120,000 stores.
- **Cause.** Each distinct limit took a bit for every store, and the oldest rounds were dropped beyond 32 MiB. So were those of ended offers, which can be extended.
- **Fix.** A mask of few stores is a list of indexes. A round stays until its offers are archived. Beyond the limits, only rounds without a live offer go, and then those over 90 days old.
- **Test.** tests/coordinator/test_grant_delivery.py.
- **Cost.** It needs `upgrade finalize`. [The design](../design/cap-accounting.md#costs) lists it.
