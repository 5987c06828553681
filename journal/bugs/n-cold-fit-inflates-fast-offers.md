# A new leader gave fast offers the delay of a slow one (partly fixed)

- **Found by:** A lead that warm and cold fits differ under long delays, reproduced by a developer (a model) in one process.
- **Symptom:** One of four offers takes 4 hours of their 12-hour window, and the others are redeemed at once. A warm fit had the fast offers' rates
  within 16%. A cold fit of the same rows, as after a change of the leader, gave up to 8 times the truth, and about half of its intervals missed.
- **Cause:** The window class's delay was fitted before any late share, from pooled rows that the slow offer dominated. Alternating between the two fits
  undid that only after tens of refits.
- **Fix:** Without a useful warm start, the fit first compares five class delays, from the pooled one to none, by the marginal likelihood of the late shares.
  The usual passes start from the best. On 16 new tables, the 90th percentile of the error fell from a factor of 4.5 to 1.3, and coverage rose from 47% to 88%;
  warm fits have 1.1 and 91%. With one delay of 1 hour to 2 days for all offers, 90% of the cold rates are within 3% of the warm ones.
- **What failed:** More passes: after five refits the rates were still up to 2.5 times too high. Choosing the delay within the usual passes, without
  fitting the means first, left two to eight times the difference from the warm fit in the cases with several slow offers or a slow second offer.
- **Test:** `test_cold_fit_does_not_give_fast_offers_the_delay_of_slow_ones`.
- **Cost:** A cold fit with a 2-day window takes 2.3 s instead of 1.6 s for 192,000 rows of 60 offers, and 2.8 s instead of 1.4 s for 48,000 rows of 600.
  With a delay of six hours, regret is 1.00 ± 0.015 of the earlier in the first five days of chains 100 to 115 with 1,000 stores.
  Nothing changes if all windows are under 12 minutes.
- **Open:** The test's first case fails with 3 of 32 seeds (`test_cold_fit_beside_a_slow_offer_is_accurate_for_every_seed`).
  The two fits still differ around [nightly imports](n-coarse-delay-grids.md), and before rows have waited for a delay.
  With a lognormal delay of 7 days in a 30-day window, both were 25% to 42% too high after 41 days in five of six runs, and about 90% of their intervals covered the truth.
  [n-delay-of-a-week](n-delay-of-a-week.md) has the cause and the attempts.
