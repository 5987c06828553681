# K524: first claims blocked every grant

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** No offer got a grant while 10 stores a second connected for the first time.
- **Cause.** A reclaim was discarded if any of its stores had claimed since it was planned, and all grants waited for it.
- **Fix.** Applying a reclaim leaves out the stores that have claimed, up to 500. It also returns the part of a retired offer, which was lost.
- **Test.** tests/coordinator/test_grant_delivery.py.
- **Cost.** It needs `upgrade finalize`. Up to about 50 ms in one command, by estimate.
