# N1301 (open): rates fall once every customer gets a key

- **Found by** an independent tester (a model): 6% to 12% for a constant 21%, and some intervals missed. It is a regression from K592's fix, and 0.4.0 passes.
- **Cause.** A store's keyless share is the maximum over its rows, so it never falls, and unbiased rows are still divided by exp(slope × gap). `MixRecord` keeps the share after evictions.
- **Why the rows do not show it.** A store without keyless budget uploads `keyless_count` 0 whether or not it has keyless checkouts. The columns that the fit uses are then those of a chain in which all rates fell.
  While many stores still have keyless budget, their first increments lower the slope, and the rates stay right (`all_keyed_day=14`).
- **Fix, of the intervals only** (`_bound_key_adoption` in `estimation/summary.py`). A limit extends by the common change of the rates since the rows with keyless customers, up to the factor that the correction applied.
  Stores' models and the reported rates are unchanged. Two seeds of `draw_flyers` each, for a true rate of 0.1:

  | Keyless share, and their rate over the others' | Rate | Interval before | Interval now |
  |---|---|---|---|
  | 0.75, 0.05, keys from day 28 | 0.03 | 0.02 to 0.04 | 0.02 to 0.14 |
  | 0.5, 0.1, keys from day 28 | 0.06 | 0.05 to 0.08 | 0.05 to 0.14 |
  | 0.6, 4, keys from day 28 | 0.26 | 0.20 to 0.35 | 0.08 to 0.35 |
  | 0.75, 0.05, no new keys | 0.10 | 0.08 to 0.14 | 0.08 to 0.14 |

- **Cost.** If keyed customers redeem more, a real fall of all rates, or a weak flyer, now leaves the upper limit near its earlier value.
- **Left.** The rates are still wrong. Once the rows with keyless customers are evicted, the intervals are too, because `MixRecord` has no level for them.
- **Options that were rejected from the code, and not built.**

  | Signal | Why it is unsound |
  |---|---|
  | The share of the store's newest row | It is 0 once the keyless budget is spent, which is K592 |
  | A row without keyless decisions, one budget period after the last with any | By default budgets never renew. A store's own period can be longer, and excludes the time for which it was off, so K592 would return in stores that shut down at night |
  | Shared decisions per checkout | The table lacks an increment's time span, and the hour of the day and spent keys move the ratio as much |

- **Next.** The store counts its keyless checkouts. It could report their share with its downloads, as it does `own_budget`, and the coordinator would log each change with its time. That needs new fields in the protocol and the log.
- **Tests.** `test_intervals_cover_the_rates_after_all_customers_get_keys` had a coverage of 0 before. The expected failure is `test_rates_are_those_of_all_customers_after_all_customers_get_keys`.
