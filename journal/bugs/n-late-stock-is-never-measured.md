# An offer that was ineligible at the launch kept a wrong rate

- **Found by:** An independent tester (a model) of the clients.
- **Symptom:** Five minutes after its stock had arrived, a true 50% showed as 20% to 24%.
- **Cause:** Its constant eligible share was 0.01, so the demand expected no information, and the few new rows were
  clipped as outliers.
- **Fix:** The share follows the restock, and rows without eligible customers no longer lower the rate. Until then the
  demand asks for runs of the usual length, at a rate that grows with the age of the offer's newest row.
- **Test:** `tests/learning/test_changing_chain.py`.
- **Cost:** An offer that is never eligible takes some shared decisions each day.
