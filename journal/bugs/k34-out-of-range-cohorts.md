# K34: Out-of-range cohorts

- **Found by** an independent tester (a model) of privacy. Their members were acknowledged, but their values were dropped.
- **Cause.** A merged batch acknowledged every member.
- **Fix.** They are refused, and stay charged.
- **Test.** `tests/aggregator/test_cohorts.py`.
- **Cost.** None.
