# With delays of days, a store keeps a fallen offer for a whole window (open)

- **Found by** an independent tester (a model) of the learner's fixes.
- **Symptom.** With a window of 7 days and delays of 0.5 to 3 days, 18 of 18 stores of small chains kept an offer for 7 to 10 days after it had
  fallen from 9% to 2%. With a window of 3 days, they dropped it within 4.
- **Cause.** An open bucket that contradicts older evidence gets almost no weight, because a batch may be late. Its reports bound its rate only from below.
- **Tests.** `test_stores_drop_a_fallen_offer_once_its_reports_have_arrived` and the two tests after it are expected to fail.
- **Cost.** None.

## Tried and undone

In `7b5fc0f`, a store learned each offer's batch interval. If that was short, the reports that were due two days ago bounded the rate from above.
Stores dropped the offer after 4 to 6 days, and earned 84% instead of 70% of the optimal value over three weeks (one learner in virtual time, 8 seeds).
A tolerance of one day failed more months with an outage, and one of three days kept the offer a day longer.

Another independent tester (a model) then showed three regressions on a real cluster. The first recurs every week without any fault or change,
so the fix was undone. The three `test_store_keeps_its_best_offer_*` tests after the expected failures guard a new attempt.

| Lowest share of the best offer | Without the bound | With it |
|---|---|---|
| Coupons are redeemed only at weekends | 99% | 10% to 41% |
| All delays grow from 1 to 6 days | 97% | 34% to 61% |
| All rates fall to a third | 93% | 50% to 65% |

The learned interval took each refresh for a batch, and so missed the gap between weekends. Tolerating the longest recent gap was not tried.
