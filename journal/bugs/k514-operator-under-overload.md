# K514: under overload, `offers pause` failed or took 43 s

- **Found by** an independent tester (a model).
- **Cause.** The SYN filter and the limit of the queue treated operators as stores, and a resend of 32 increments counted as one request in the core's window.
- **Fix.** [The command line marks its SYNs](../design/overload-recovery.md#operators), repeats them every 0.1 s, and lengthens its timeouts after a timeout.
  Routes have their own room in the queue, and a resend counts with its increments.
- **Open.** Browsers, probes, other API clients and the command line of 0.4.0 or behind a proxy are dropped like stores.
- **Test.** `tests/server/test_overload.py` and `test_request_queue.py`.
- **Cost.** A command gives up after about 25 s instead of 15 s if every replica hangs.
