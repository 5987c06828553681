# K567: `decision_counts` showed the duration of a commit

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** About 20 against 37 shared decisions, by one customer's redemptions.
- **Cause.** A shared lease began when its commit ended, and was sized from counts that were read after the snapshot. Both times depend on outcomes.
- **Fix.** The shared counters are read, and their limits changed, only at the start of a step. The same holds for the limits under a redemption cap. A new view still takes effect when its commit ends.
- **Test.** The audit's case `lease-time`, with two planted leaks, in tests/privacy/test_audit.py.
- **Cost.** A shared lease begins one step later.
