# A proxy test failed in a worker with many open files

- **Found by** a developer (a model) who repeated every test that draws random bytes or starts a process.
- **Symptom.** `test_proxy_settings` got an EOF during its handshake.
- **Cause.** The test's proxy used `select.select`, which rejects descriptors from 1,024 on. The client itself uses `poll`.
- **Fix.** The tests and the privacy audit use `multiprocessing.connection.wait`.
- **Tests.** With 1,100 files open, two tests in `tests/client/test_transport.py` failed before the change and pass after it.
- **Cost.** None.
