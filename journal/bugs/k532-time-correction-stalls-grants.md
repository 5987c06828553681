# K532: `time correct` left grants at 4%

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** No tranche came for as long as the clock had been ahead.
- **Cause.** The correction moved neither the time of an offer's first tranche nor that of the first claim. Stores kept the start of their pace too.
- **Fix.** It moves those and the archive's times, and a store limits its own at each view. A test lists every time in the state that is still in the future.
- **Test.** tests/coordinator/test_grant_delivery.py.
- **Cost.** It needs `upgrade finalize`.
