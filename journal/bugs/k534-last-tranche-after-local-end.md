# K534: the last tranche came after a local end

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 80 prints of 100.
- **Cause.** An offer's life ran from its first local start to its last local end in the whole chain.
- **Fix.** It is that in the earliest time zone of the offer's own stores. A store in which the offer has ended gets no tranche.
- **Test.** tests/coordinator/test_grant_delivery.py.
- **Cost.** None.
