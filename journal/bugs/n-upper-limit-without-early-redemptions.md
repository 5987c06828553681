# An offer without early redemptions had too low an upper limit (partly fixed)

- **Found by:** A lead that one cold fit gave a slow offer 0.02 times its rate, reproduced by a developer (a model) in one process.
- **Symptom:** One of four offers takes 4 hours of their 12-hour window. After six hours its rate is near 0, and its interval excluded the truth
  in 21 of 24 warm fits and 22 of 24 cold ones.
- **Cause:** The lowest early share in the grid of `late_shares.py` is 1/128. The likelihood lets it stand for all lower shares, but the interval took it
  literally. So the upper limit was at most 128 times what the early rows allow, although they show nothing about the rate.
- **Fix:** For the upper limit, that share is 0. Rates, lower limits, the stores' model and the demand do not change.
- **Test:** `test_interval_of_an_offer_without_early_redemptions_includes_its_rate`.
- **Cost:** An offer with a long window and almost no redemptions has an upper limit of 100% during its first window. After two, it is 0.3% as before.

The table counts the runs, of 16 new seeds, whose upper limit reaches the truth before and after the fix.

| Delay and window | After 0.1 windows | 0.25 | 0.5 | 1 | 2 | 4 |
|---|---|---|---|---|---|---|
| Exactly 9 of 12 hours | 16, 16 | 14, 16 | 0, 16 | 0, 15 | 1, 2 | 4, 6 |
| Lognormal, 4 of 12 hours | 16, 16 | 11, 16 | 0, 12 | 3, 4 | 12, 12 | 12, 12 |
| Lognormal, 3 of 7 days | 0, 16 | 0, 2 | 0, 0 | 0, 1 | 0, 1 | 6, 12 |

- **Open:** The [low rate](n-late-share-of-one-offer.md), and the interval once the first late redemptions have arrived. The test's second case is expected to fail.
