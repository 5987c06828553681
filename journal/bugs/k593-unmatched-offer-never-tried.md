# K593: with match levels, a store never tried an offer that nobody matches

- **Found by** an independent tester (a model), with 59 product offers and one for any basket. The store lost 70% of the value.
- **Cause.** A test stood for 1.7 times the best *mean* rate, and competed with winners at a lift of about 4. Its odds also had the horizon of an offer that wins few checkouts.
- **The same mistake elsewhere.** With many offers, every customer has the catalogue's best level for one of them, so no other level was ever served. With reversed lifts,
  stores lost 95% and more. And the factor of `means` could push an offer's relative rate above its limit of 1.
- **Fix** (`matching/exploration.py`). Offers are compared at the highest lift that each has at more than a few checkouts. One that lacks the winning levels has prior odds of being
  the best, and its test outscores the winners with their bonuses. A level wins until its decisions could have shown the logarithm of the store's redemptions.
- **What failed,** in 80 random stores with 5 to 200 offers and an unmatched best one. The number is that of stores that still lost 10% after 4,000 checkouts.

  | Design | Stores |
  |---|---|
  | Scaling the test by the top lifts, with prior odds of 0.3 | 13: the winners' bonuses exceeded 1.7, and levels were locked in |
  | Also outscoring the bonuses, and testing levels | 0 |

  That design raised the regret of `campaigns:200-202` by 25% to 87%, because each store tested what the chain was about to measure. A threshold for usable levels that falls
  with the number of offers, and odds that fall with the chain's known and pending evidence, brought that to 5% to 16%. Without the level tests it was 3% to 17%.
- **Tests.** `tests/learning/test_matched_exploration.py`.
- **Cost.** Those 5% to 16% are on the three chains that the design was developed on. With `sample=60`, `late-campaigns:201-203` have 0.95 to 1.01 times the regret of 0.4.0,
  and four workloads of `other-matches:3001` have 0.91 to 1.08 times.
