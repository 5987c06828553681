# A jump of a store's level was attributed to single offers (partly fixed)

- **Found by:** the property test of report timings, which failed in about 1 of 200 cases.
- **Symptom:** After a launch at a tenth of the rates, a store earned 42% of the baseline for the rest of the month.
- **Cause:** Low buckets were raised only to 55% of the later level, and a common fall had no term. With a window of two days,
  the oldest bucket also absorbed an outage before a second offer had shown that it was common.
- **Fix:** `levels.py` fits a level per bucket and replaces `discount_outages`. Open buckets may span a night.
- **Test:** `test_jump_moves_the_other_offers_only_if_it_is_common`, and `tests/client/test_report_timing.py`.
- **Cost:** A refresh of 60 offers takes about 5 ms instead of 3, on a loaded machine. The decision path is unchanged. On
  chains 100 to 115, with samples of their stores, regret is 0.99 times the earlier for `local-only`. It was 0.97 for `federated`
  in a version close to the last.

These figures are from the compiled refresh in a stand-in for the client, with 50 to 300 seeds, on versions close to the last.
The constants were tuned on such runs.

| Share of the optimal value | Before | After |
|---|---|---|
| The week after a three-day outage, with nightly reports | 72% | 96% |
| The second week after a launch at a fifth; stores under 90% | 84%; 32% | 98%; 3% |
| Fivefold weekends; the worst store | 95%; 51% | 97%; 83% |
| Two weeks of a stock-out, with nightly reports | 80% | 77% |
| The week after an outage, with reports after a day and 1,000 checkouts a day | 98% | 94% |
| Hard random cases under 90% of the baseline, of 2,345 | 30 | 14 to 21 |

On 1,000 cases that tuned nothing, the last version fails 6 in that stand-in, the worst with 81%. Before, it was 9 and 71%.
Only 30 fresh cases ran on `StoreClient`. The worst had 95%.

## Still open

- An outage that is reported two days late looks like a stock-out until after its end, so the store tries other offers for
  one delay. The baseline never reacts, and wins that week. This is the expected failure.
- The best offer sometimes has a very unlucky start, such as 0 of 132 at a rate of 3%, and is not tried again.
- If the leader changes just when the level rises, few redemptions cannot tell the two apart.

At `2a75b8f`, the unpatched `StoreClient` ran 300 fresh cases of `tests/client/report_timing.py`, seeds 700000 to 700299.
Seed 700151, with 652 checkouts a day and no view, earned 89.9% of the baseline. All others earned at least 95%.

## Tried without success

- A bonus of 1.1 instead of 0.84 left 14 failures instead of 19, and doubled the loss with 60 offers.
- Adding the probability of an unconfirmed rise to each offer's odds of a rise helped low launches, but raised the loss in
  constant stores by up to 40%. Higher prior odds of a rise of the level gained as much without that.
- Comparing each bucket only with later ones missed a quarter of the low launches.
- A scale of 10% of the window for open buckets failed a case with weekly reports.
