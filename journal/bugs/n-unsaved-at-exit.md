# The last decision or outcome before an exit was not saved

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A coupon was unknown after a clean exit, if a signal handler called `close()` within `select_offer`, or if a thread of a forked `multiprocessing` child opened the client after the target had returned.
- **Cause.** Only `record_outcome` checked for a close at its end. The child's finalizer was registered after the finalizers had run.
- **Fix.** `select_offer` and `select_offers` raise `ClosedError` too. A late finalizer runs at once.
- **Tests.** `test_decision_that_a_close_interrupts_is_saved_or_not_returned`, `test_multiprocessing_child_saves_after_its_last_thread`.
- **Cost.** None.
