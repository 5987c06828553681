# K107: Faulty stores moved regret and rates too far (partly fixed)

- **Found by:** The benchmark of faulty stores, run by a model.
- **Symptom:** 1% of the stores raised the others' regret by 32% on `similar-stores`. Among stores on 0.1 they moved a
  rate by 26%, and in a new test by a factor of 4.
- **Cause:** A panel's range of run lengths was that of its poorest offers, so faulty stores could triple the runs of
  the best. Rows without a slot were limited by hour, so faulty stores took the hours without honest rows.
- **Fix:** A run is also compared with those of its offer: that fault went from 1.38 ± 0.09 to 1.06 ± 0.02 on six seeds.
  A store without a slot counts as the day's median store at most, and all hours alike. Open: a new search's worst
  fault, a false niche, gives 1.18 ± 0.03 against the target of 1.15, and faulty-stores.md has the remedies that failed.
  Without a lottery, 1% of the stores can all pick one offer and move it by 14%.
- **Test:** `tests/learning/test_faulty_stores.py`, with expected failures for both.
- **Cost:** Honest regret is 0.99 ± 0.04 of the earlier on ten random chains of 1,500 stores.
