# K95: Retiring offers discarded the others' evidence

- **Found by:** An independent tester (a model) of campaigns.
- **Symptom:** The two remaining offers of 60 returned to the prior.
- **Cause:** Rows of absent offers were removed before panels were judged.
- **Fix:** They are removed afterwards, so they cost time until they are evicted.
- **Test:** `tests/learning/test_changing_chain.py`.
