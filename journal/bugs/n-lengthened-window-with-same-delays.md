# Longer windows with the same delays made stores leave their best offer

- **Found by:** an independent tester (a model) of learning.
- **Symptom:** After a change of all windows from 2 to 14 days, stores earned as little as 59% of the optimal value, for up to four days.
- **Cause:** The first [fix for longer windows](n-lengthened-window.md) invented reports with long delays. The fit divided them by the few
  decisions that were old enough, so the leader's closed buckets got a reported share of 1%, and the other offers' rates rose by 60%.
- **Fix:** That fix is removed. A window never changes the histogram of delays.
- **Test:** `test_stores_keep_their_best_offer_when_only_the_windows_grow`.
- **Cost:** See the third row. The figures are shares of the optimal value after the change, with `StoreLearner` and 14 seeds.

| Windows grow, and | Invented reports | Lower weights (rejected) | Neither |
|---|---|---|---|
| delays of hours stay, 8 days | 95% | 100% | 100% |
| nightly reports stay, 8 days | 75% | 100% | 100% |
| delays grow to 2 days, 12 days | 99.7% | 98% | 98% |
| the best offer falls, 10 days | 63% | 57% | 93% |

The rejected variant lowered the weight of contradicting buckets until the first longer window had closed, so it hid a stock-out for as long.
