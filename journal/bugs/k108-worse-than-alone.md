# K108: Some chains do worse than their stores alone (open)

- **Found by:** The regret benchmark, run by a model.
- **Symptom:** Three of 48 random chains do worse than their stores alone, by up to 1.25. With 100 stores of four
  unrelated types, five seeds gave 0.88 to 1.13.
- **Cause:** The model has no term for a few distinct types. With 400 short rows it finds at most one factor, and takes
  a type's low rates for zeros. With 1,000 rows it finds the factors.
- **Fix:** None. Keeping an epoch boundary at each jump, as `centralized` does, gave 0.994 ± 0.004 on ten random chains
  of 1,500 stores. It would also make a warm fit differ from a cold one, so it was not kept.
- **Test:** `tests/simulation/test_federated.py`, an expected failure.
