# T1: `centralized` missed an offer that became the best

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** A poor offer rises to 1.5 times the best rate in 1,500 stores. In 3 of 4 fresh seeds (100 to 103), the
  regret two days later was still over 2,300 a day. 0.1.0's comparator has 3 to 5.
- **Cause:** A few stores found the rise themselves and served the offer thousands of times. Their posteriors absorbed it
  as a local outlier, so those decisions matched their expectation and held the offer's walk in place. They also counted
  as monitoring, which stopped the probes.
- **Fix:** The walks and the monitoring leave out the cells in which a store's rate is far above its segment's. The four
  seeds find the rise within 6 hours, and have a regret of 10 a day afterwards. More probes had been no fix.
- **Test:** `test_poor_offer_that_alone_becomes_the_best_is_typically_found_within_two_days`, restored unchanged.
- **Cost:** The simulator keeps redemptions by store and bucket, which doubles this learner's records.
