# A small pilot was ignored (partly fixed)

- **Found by:** An independent tester (a model) of campaigns.
- **Symptom:** 100 running stores of 4,000 got the weight 0.
- **Cause:** A panel's density was measured against all enrolled stores.
- **Fix:** Only stores with a contact within seven days count, and revoked ones only until their last contact. The
  faulty 1% now refers to those. Open: the estimator can judge a panel by the chain at its arrival, but the state has no
  time of first contact, so a tenfold growth still lowers a pilot's weight. Reports still take rows without weight for
  evidence.
- **Test:** `tests/coordinator/test_estimates.py`, with an expected failure, and
  `tests/learning/test_changing_chain.py`.
