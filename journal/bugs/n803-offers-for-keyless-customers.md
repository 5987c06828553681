# N803: ranks were wrong if keyless customers preferred other offers

- **Found by** an independent tester (a model). An offer with 25% ranked below three with 11.5% in every later week, and 13 of 15 intervals missed.
- **Cause.** One slope in the keyless gap served all offers, and the intervals had only its error.
- **Fix** (`estimation/offer_slopes.py`). Each offer has its own departure from that slope, from its rows with different gaps at similar times. The chain infers the spread of the departures, and `MixRecord` keeps it.
  The error of an offer's departure is in its interval and in its chance of being the best. If it exceeds the prior variance between offers, the reports show no rate and no rank.
  The stores' keyless shares are shrunk by their sampling error, which had looked like a contrast of gaps.
- **Result,** on 8 to 12 seeds of `draw_flyers`:

  | Case | Coverage, before and now | Upper over lower limit | Offers with a rate now |
  |---|---|---|---|
  | Offers alike | 1.00, 1.00 | 1.5, 1.7 | All |
  | The tester's offers, second week | 0.09, 1.00 | 1.5, 1.7 | All |
  | The same, fifth week | 0.03, no rates | 1.5, no rates | None |
  | The offers' ratios of the two rates differ by 15% | 0.83, 0.98 | 1.5, 1.8 | All |
  | By 30% | 0.54, 0.98 | 1.5, 2.8 | 92% |
  | By 60% | 0.21, 1.00 | 1.6, 4.0 | 17% |

- **Tests.** `tests/learning/test_customer_mix.py`.
- **Left.** Once the keyless budgets are spent, the rows of a new offer are the same whatever keyless customers do with it. If all earlier offers were alike, the chain assumes that this one is too, and can be wrong.
  Only keyless evidence can show that: a renewal, or stores that spread their one keyless increment over the campaign, which would slow every launch and was not tried. An expected failure shows it.
  A day that was recorded before the rows showed the spread keeps its rate. In one run of the tester's chain, three such offers of the second week missed the truth.
  If only the best offer's rate is withheld, the dashboard's leader is the best of the others, and the withheld one competes for "chance best" with its keyed customers' rate (0.04 for a true 0.22 in `draw_flyers`).
  The recorded tables do not distinguish a withheld rate from a missing one, so that is not fixed.
