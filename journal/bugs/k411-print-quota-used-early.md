# K411: a preferred offer used its quota early (also K461)

- **Found by** an earlier test, which was an expected failure.
- **How it showed.** 45% in the first tenth of the period, and 73% in the first half.
- **Cause.** The pace is a price, which does not slow an offer without a rival until it is 0.
- **Fix.** The pace also falls to 0 when use is a tenth of the quota ahead of the schedule. The test's bound of 200 is back.
- **Test.** tests/learning/test_quotas.py.
- **Cost.** [The design](../design/cap-accounting.md#costs) lists it.
