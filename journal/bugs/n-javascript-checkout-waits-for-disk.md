# A checkout of `terminal.mjs` waited for its disk without a limit

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With fsyncs of 1 s, a checkout took 2 s.
- **Cause.** The example wrote its state synchronously, on the event loop.
- **Fix.** It writes asynchronously, and a checkout waits at most `timeoutMs` for a new ranking's save.
- **Test.** `test_javascript_checkout_does_not_wait_for_a_hung_disk`.
- **Cost.** `saveState` returns a promise.
