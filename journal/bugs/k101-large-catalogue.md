# K101: 10,000 offers took 8.5 GB

- **Found by:** An independent tester (a model) of campaigns.
- **Symptom:** Twenty increments stalled the estimator for minutes.
- **Cause:** Factors used dense matrices over the whole catalogue.
- **Fix:** Factors cover the 1,000 best measured offers, and cycles 600. Other offers get no factor loadings, and the
  mean cycle.
- **Test:** `tests/learning/test_changing_chain.py`.
