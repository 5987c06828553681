# A segment without an offer was taken for its stock-out

- **Found by:** The reproduction of K94, in which the offer had no estimate in one of three runs.
- **Cause:** The share over time mixed all segments. A few consecutive sellers set its peak, and 23 good rows then had a total weight of 0.14.
- **Fix:** For that fit, a row counts by the square of its segment's share over the highest one. In 16 simulated launches, 1 instead of 4 of 112 readings
  had no estimate, and none after the first minute.
- **Test:** `test_rows_of_a_segment_without_the_offer_are_not_taken_for_a_stock_out`.
- **Cost:** One more fit of the segments' shares per run. [n-coarse-delay-grids](n-coarse-delay-grids.md) has the regret.
