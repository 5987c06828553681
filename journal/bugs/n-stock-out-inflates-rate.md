# A stock-out inflated an offer's rate

- **Found by:** An independent tester (a model) of the clients.
- **Symptom:** After 220 s without eligible customers, a true 18% was ranked first at 27% to 33%. In one process,
  stock-outs in changing stores gave 0.1 to 1.4 times the truth.
- **Cause:** An offer had one eligible share for all time, and a store's counts were pooled over its rows.
- **Fix:** `estimation/availability.py` fits each offer's share as a hidden Markov chain over its rows, and rows below
  the peak lose weight. A row's own count decides whether its store had the offer. Counts alone failed on real stores,
  because those of a launch's short runs are mostly noise, so the sums show where redemptions stop or begin. In 84
  replays of a real launch with a stock-out from its first 10 to 40 s, five estimates briefly exceeded 1.5 times the
  truth, by up to 3.3, while the offer had under 70 rows.
- **Test:** `tests/learning/test_changing_chain.py`.
- **Cost:** Regret is 0.94 ± 0.04 of the earlier on ten random chains of 1,500 stores without stock-outs. After a
  lasting fall of the eligible share to a half, new rows count a quarter until the older ones are evicted.
- **Open:** A stock-out within a launch's first 40 s gives 9% to 12% for a true 18% for some minutes. In one process, 20
  short runs before it and 40 during it give 0.55 times the truth, as the mean of 12 seeds.
  One defect was that only the rate 0 counted as an end of redemptions, although short runs cannot tell it from 1%. With each rate below a tenth of the peak,
  it is 0.67, and over 40 seeds 0.83 instead of 0.74. A prior on the share that depends on the redemptions gave 0.73, but could take a delay for a stock-out, and was dropped.
  `test_stock_out_after_the_first_runs_of_a_launch_keeps_the_rate` is expected to fail with the stock-out, and passes without it.
