# K94: An offer that few stores sell got five times its rate

- **Found by:** An independent tester (a model) of campaigns.
- **Symptom:** A true 12% was ranked above 20%.
- **Cause:** One eligible share per offer served the whole chain.
- **Fix:** Shares are fitted by segment. Within a segment, a mixture finds stores without eligible customers, which had
  the same effect. With the fixes of K92, K95, K99 and K101, simulated regret is 1.00 ± 0.01 of the earlier on 32 chains
  of 2,000 or 3,000 stores.
- **Test:** `tests/learning/test_changing_chain.py`.
