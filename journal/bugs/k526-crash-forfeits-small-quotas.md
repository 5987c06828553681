# K526: one crash forfeited all small quotas

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 0 of 299 prints, also before the offer's start.
- **Cause.** Each of an offer's two leases was at least 8 prints and up to 32, whatever its quota and dates.
- **Fix.** Together they are at most an eighth of the quota or one print, and an inactive offer has none.
- **Test.** tests/client/test_leases.py, and tests/faults/test_cap_delivery.py with killed agents.
- **Cost.** [The design](../design/cap-accounting.md#costs) lists it.
