# `centralized` misses an offer that becomes the best (open)

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** A poor offer rises to 1.5 times the best rate in 1,500 stores. In 3 of 4 fresh seeds (100 to 103), the
  regret two days later is still over 2,300 a day. 0.1.0's comparator has 3 to 5.
- **Cause:** Not established. Suspects: `_fit_walks` clips a rare offer's counts, and the stores' posteriors absorb a
  rise as local outliers.
- **Fix:** None yet. More probes are no fix: `MONITORING_SCALE` 2 still misses in 2 of 4 seeds, and 6 finds all but
  costs 45 a day without any change.
- **Test:** `test_poor_offer_that_alone_becomes_the_best_is_typically_found_within_two_days`, restored unchanged and
  expected to fail.
- **Cost:** None.
