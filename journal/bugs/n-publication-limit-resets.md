# The limit on publications began anew with each estimator process

- **Found by:** A lead of an independent tester (a model), reproduced in one process.
- **Symptom:** 150 restarts published 150 models at once.
- **Cause:** The token bucket was in the estimator's memory, and a process's first model needed no token.
- **Fix:** The bucket is logged with each model.
- **Test:** `tests/coordinator/test_estimates.py`.
- **Cost:** One more number in each logged model.
