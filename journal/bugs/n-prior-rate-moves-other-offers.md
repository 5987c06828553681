# One offer's prior rate became that of all others

- **Found by:** A lead of an independent tester (a model) of operations, reproduced in one process.
- **Symptom:** With a prior rate of 0.01% on one of six offers, all six started there, and 30 stores' evidence of 4%
  gave 0.03%.
- **Cause:** Offers without a prior rate took the mean of the given ones.
- **Fix:** They take the median over all offers, in which each of them has the default rate.
- **Test:** `tests/learning/test_estimator.py`.
- **Cost:** Prior rates on a minority of the offers no longer inform the others.
