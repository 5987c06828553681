# K75, K77: `close()` deadlocked in a signal handler, and a `multiprocessing` child never called it

- **Found by** an independent tester (a model) of the clients.
- **Cause.** The handler waited for the lock of the call that it had interrupted. A forked child ends with `os._exit`.
- **Fix.** `close()` releases that lock while the background thread saves, and waits at most 60 s. An interrupted
  `record_outcome` raises `ClosedError`. A child closes its clients after its last non-daemon thread.
- **Test.** `test_process_hooks.py` closes the client at successive calls within a checkout.
- **Cost.** `close()` takes 60 s on a hung disk.
