# K69: every seal failed once the application's main thread had returned

- **Found by** an independent tester (a model) of platforms.
- **Cause.** The noise pool used `ThreadPoolExecutor`, which refuses work from then on.
- **Fix.** `protocol/worker.py` starts a plain thread, or runs the call directly if the interpreter starts none.
- **Test.** `test_process_hooks.py`.
- **Cost.** Where no thread can start, the caller draws the noise.
