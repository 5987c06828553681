# K592: reported rates drifted to those of customers with a key

- **Found by** an independent tester (a model): 14% to 37% over seven weeks, for a true 11.5%.
- **Cause.** A store's keyless budget pays for one increment. The fit took the changing mix of customers for a rise of the chain's level.
- **Fix** (`estimation/customer_mix.py`). A row's rate has the factor exp(slope × (the store's keyless share − the row's)). The slope is fitted with the level's walk and the offers'
  means integrated out under their priors, because the fitted walks have already absorbed it. Its error enters the intervals. Up to 30 ended offers that show it stay in the fit.
- **Rejected.** The ratio of the two kinds' rates as the parameter: the factor saturates as the ratio nears 0, so a prior would pull the tester's case from 3.5 to about 2.5.
  One keyless share for the chain: it is wrong for stores in which every customer has a key.
- **Result.** The tester's chain reports 10.0% to 13.1%, and all 28 intervals cover the truth.
- **Tests.** `tests/learning/test_customer_mix.py`.
- **Evictions.** The slope and the stores' keyless shares were functions of the table, so they returned to their priors when the mixed rows were evicted: 3.5 times the truth, and no interval covered it.
  `MixRecord` now holds their sufficient statistics, and a fit takes from it only the information that its table has lost. `PublishEstimatesWithMix` logs it from cluster version 6 on. Before that, it lasts as long as the
  estimator process. Keeping the rows instead would not have been enough: a row's trust needs its whole panel, and its offer must still be in the catalogue.

  | After the eviction (keyless share, their rate over the others') | Rate over the truth, before and now | Coverage | Upper over lower limit |
  |---|---|---|---|
  | 0.75, 0.05 | 3.49, 1.01 | 0.00, 1.00 | 3.0, 1.8 |
  | 0.3, 0.2 | 1.30, 1.01 | 1.00, 1.00 | 3.1, 1.7 |
  | 0.6, 4 | 0.35, 0.98 | 0.00, 1.00 | 3.5, 2.2 |
  | No keyless customers | 0.99, 0.99 | 1.00, 1.00 | 3.1, 1.7 |
  | 0.8 in half of the stores and 0 in the others, 0.1 | 0.97, 0.52 | 1.00, 1.00 | 3.2, 6.3 |
  | 0.75, 0.05, without a record | 3.48, 3.48 | 0.00, 1.00 | 3.0, 11.9 |

  These are 4 to 8 seeds of `draw_flyers` each. The record has no share by store, so the fifth row's rate is worse, and its interval has the shares' variance.
- **Left.** A chain whose rows 0.4.0 evicted has no record. Its intervals allow for a keyless share of 0.75, also if all customers have keys, until a renewal or new stores show the share.
- **Cost,** together with K595 and K597. On 15 unused cases (`retail:3001-3003`, `hard` and `thin:3001-3002`, `chains:1144-1151`, with `sample=100`), the regret is 1.08 ± 0.07 times that of 0.4.0.
  Two chains with 1.9 and 2.0 cause most of that. With six other seeds of the simulation they have 1.13 and 0.98, so a rise is neither shown nor excluded. A warm fit of 180,000 rows takes about a quarter longer.
