# K592: reported rates drifted to those of customers with a key

- **Found by** an independent tester (a model): 14% to 37% over seven weeks, for a true 11.5%.
- **Cause.** A store's keyless budget pays for one increment. The fit took the changing mix of customers for a rise of the chain's level.
- **Fix** (`estimation/customer_mix.py`). A row's rate has the factor exp(slope × (the store's keyless share − the row's)). The slope is fitted with the level's walk and the offers'
  means integrated out under their priors, because the fitted walks have already absorbed it. Its error enters the intervals. Up to 30 ended offers that show it stay in the fit.
- **Rejected.** The ratio of the two kinds' rates as the parameter: the factor saturates as the ratio nears 0, so a prior would pull the tester's case from 3.5 to about 2.5.
  One keyless share for the chain: it is wrong for stores in which every customer has a key.
- **Result.** The tester's chain reports 10.0% to 13.1%, and all 28 intervals cover the truth.
- **Tests.** `tests/learning/test_customer_mix.py`.
- **Left.** The slope is a function of the table. Once all mixed rows are evicted it returns to its prior, and the interval allows for a factor of 1.6. Keeping it needs new replicated state.
- **Cost,** together with K595 and K597. On 15 unused cases (`retail:3001-3003`, `hard` and `thin:3001-3002`, `chains:1144-1151`, with `sample=100`), the regret is 1.08 ± 0.07 times that of 0.4.0.
  Two chains with 1.9 and 2.0 cause most of that. With six other seeds of the simulation they have 1.13 and 0.98, so a rise is neither shown nor excluded. A warm fit of 180,000 rows takes about a quarter longer.
