# N201: withdrawn checkouts used up a quota

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** A terminal on a slow link left 1 print of 20.
- **Cause.** A withdrawal corrected the totals and the learner, but not the lease.
- **Fix.** The private lease and the pace get the print back, if this process took it from the present row. A replayed withdrawal refunds nothing, because the last record may include it.
- **Test.** tests/client/test_leases.py.
- **Cost.** A dictionary entry for each capped decision of a terminal, up to 10,000.
