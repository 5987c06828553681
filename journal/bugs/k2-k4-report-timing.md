# K2, K3, K4, K7 and T5: the timing of reports misled stores

**Found.** An independent tester (a model) of campaigns saw stores serve bad offers with nightly imports, and with one slow offer. No simulation showed it, because the simulator skipped the delay model.

**Cause.** One log-logistic per window class set every bucket's reported share. Its errors looked like jumps, which discounted finished evidence.

**Fix.** `delay_fit.py` estimates each offer's delays between the buckets' ages, without a family, up to the longest window. `bucket_weights.py` lowers the weight of an open bucket that contradicts older ones. Both are part of the refresh, so the simulator always runs them. With six offers and four seeds, the last week's loss fell from 23-27% to 0-3% with nightly reports, and from 42-49% to 0% with a slow best offer. `week` with 30 stores and a 600 s delay loses 3.2% instead of 5.9% under `local-only`, against 0.56% without a delay. The rest of that gap is unexplained. A first version remembered reports for two windows, and lost 22-39% in the week after a change to nightly reports.

**Test.** `tests/client/test_report_timing.py`, and `test_population_and_store_learner_make_the_same_decisions` without patches.

**Cost.** With a smooth 2-day delay, `local-only` has 6-10% more regret on five chains. Without delays it has 3% more on eight, and `centralized` 2% less on 16. Simulations of stores alone took about three times as long on a loaded machine, and over 256 offers take about 3 minutes to compile.
