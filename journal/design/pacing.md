# Pacing a store's quota

[caps.md](caps.md) has the quotas. This is how a store spends one. docs/caps.md has the final figures. All figures here are percent of
the attainable value lost, or deliveries, on seeds 1 to 3. Those with a learner precede the fix in ../bugs/context-frequencies.md, which
made losses with immediate outcomes too low. Most are single runs, in which a delivery moves by 0.1 or more.

## The rule

The prototype subtracts a price that is linear in the lead on the schedule, with two scales to tune. Here the score is multiplied
by a function of (quota left / time left). That ratio is constant exactly when the rest is spent evenly, so any steady price ends at the quota.
A factor also fits the ranking, whose sorted pairs of offer and level need only a new value.

`experiments/pacing_rules.py` runs rules on known rates: 40 stores, workload `caps`, three seeds.

| Rule | Lost |
|---|---|
| Each store's own optimum with a quota by traffic: the cost of not reporting use | 1.3, 0.9, 2.0 |
| Linear, slope 4 | 2.9, 2.0, 3.8 |
| Slope 8; slope 16 | 3.4, 2.4, 4.2; 4.4, 3.0, 4.9 |
| Slope 2 | 2.9, 1.9, 3.7 |
| The cube of the ratio | 2.7, 1.8, 3.5 |
| Slope 4 with an additive print price | 2.8, 1.8, 3.4 |
| Slope 4, with time counted in checkouts | 2.7, 1.9, 3.7 |
| Slope 4, all granted at once by true traffic | 2.8, 1.8, 3.6 |
| The cube with all three | 2.6, 1.4, 2.9 |

I expected a steep rule to win, and closing hours to matter. Neither holds. The product has a square that reaches 0 at a ratio of 0.4,
which is close to the cube, and also spreads an offer without rivals. The additive price gains 0.2, which does not pay for a second ranking.
A price that a store integrates, as `centralized` does, might close the gap to the first row. It needs saved state, and was not tried.

## Delivery

| Problem | Change | Gain |
|---|---|---|
| A run that names a level plans 20 decisions for each print, and the public counter kept them all | Unprinted ones go to the private side | Print deliveries from 0.87-0.97 (300 stores) to 0.90-1.00 (1,000) |
| Stores that underrate an offer leave their quota | A boost behind the schedule, which fades with the square of the delivery | At 0.25 and 0.6: median redemption delivery 0.86 and 0.93 on one seed, 0.74 and 0.90 with a delay. 0.5 costs 0.4 to 0.7 points, also with slack caps |
| The view called a capped offer's error pending, though no reserve allowed a run | No pending variance for capped offers | The lowest print delivery with a delay, from 0.79 and 0.69 to 0.97 and 0.92. No gain on four workloads of 20 offers |
| | Runs down to 3% of their length; a first tranche of 25% | Nothing clear, so neither was kept |

Without contexts, a store wants an offer for all customers or for none. Known rates then deliver 0.67 of a print cap and 0.86 of a
redemption cap without the boost, because quotas follow traffic and not taste.

## Small redemption caps

The estimate of use was right on average, yet quotas of 1 to 5 delivered 1.04 to 1.23. A store prints more after too few reports, and
cannot undo too many: a reflected walk, which ends about half a redemption too high whatever the quota. So the margin for chance saturates
at about one redemption. Half a standard deviation was too little for small quotas, and more would cost large ones 4%. I did not
concentrate small caps on fewer stores, as the prototype did, because a middling offer has only a few redemptions a store and week.

A second margin covers a wrong rate, in proportion to the open share and the posterior's deviation. Without the deviation it cut large caps
on weekly offers to 0.6. It is not enough for **one-week offers with a four-day delay and about five redemptions a store**, which delivered up to 1.3:
the reserve allows no run, so the view stays at a fifth to a half of a top offer's rate, and two thirds of the redemptions are open at the end.
On fresh chains with caps at 0.5% to 5% of the demand, 3 of 12 still exceeded 1.05. A rate margin of 2.5 in place of 1.5 left it at 3 of 12 on three more
chains, and lowered the median of large caps from 0.99 to 0.96.

## Concentration, and a rate from the store's own reports

**Cause.** On one-week offers with a four-day delay, the view had 0.22 to 0.67 of the true rate of every offer that exceeded its cap, and the stores'
posteriors 0.5 to 0.8. That error is the same in all stores, so it does not average out. A store with a quota of 5 sees two reports by the end.

**I expected an upper quantile to be enough.** A model of one store, searched over 240 settings of the margins, refuted that. The best setting
that kept every case below 1.05 delivered 0.83, 0.50 and 0.28 of a quota of 4 when the view had a quarter, half and all of the rate. At a quota of
50 it delivered 1.01, 0.96 and 0.92. A store needs reports, so a small cap now goes to fewer stores: those with the lowest ranks, which are a hash of
the offer and the store. A tranche logs only the highest rank. A mask for each offer would take 15 kB at 120,000 stores.

Each change by itself, without a view. The scenario has 400 stores, 5 redemptions each, one week and an offer at about four times the default rate:

| Change | Delivery on two chains |
|---|---|
| Before | 1.54, 1.69 |
| The rate of open prints from the store's own reports plus 1.5 and 0.8 deviations, with a quarter of the posterior | 1.18, 1.28; 0.88 on a chain with a nearly right prior |
| And concentration | 1.29, 1.28; 1.09 on that chain |
| The same with 0.4 deviations, as built | 1.27, 1.37 |
| And a pace that reaches 0 at a ratio of 0.85, against early spending | 1.20, 1.26. Not kept |
| And instead a lower bound on the reported share | 1.02, 1.08 |

So concentration buys delivery, and the two bounds hold the cap. The second bound was a surprise: the default delays had 16% of the redemptions
reported when 7% were. Applied to fitted delays too, it cut the median of large one-week caps from about 0.8 to 0.66, and applied to high shares it cut a
one-day delay to 0.82. It now fades with both. Without a view, the test's chain delivers 1.01 to 1.06, against 1.81 to 1.87.

With both caps, the same selection gives each store three redemptions on average, so print quotas no longer go to stores that have none.

On unused seeds, 24 small one-week caps had a median of 0.73 and one above 1.05 (1.08). Before, they had 0.71 and five (up to 1.40). **The median
still misses 0.95.** The margins take about a quarter where two thirds of the redemptions are open at the end, and stores that underrate the offer do not
reach their quotas. Smaller margins gave a median of 0.9 and a maximum of 1.09 to 1.13 in tuning. I chose the side that loses no money.

## Stores without match levels

Ten real clients ran each chain twice, and the caps were 30% to 90% of the use without caps. So demand did exceed them. There were two causes.

- Demand is uneven. The sum of each store's own demand, up to its quota, was only 0.27 to 0.66 of most dated caps, and a store that never tried an offer got no boost.
- My first driver served an hour's checkouts without advancing the clock. Busy stores then printed 0.4 to 0.8 of a print quota whatever the pace, and all
  of it with 3 s after every fourth checkout. The earlier runs with real clients also compressed time, so this may explain their lowest figures.

A store now estimates what an average store would use, from each offer's share of the squared expected values. If that reaches its quota, its pace
rises up to 4 while it is behind. Simulated one-week chains of 200 stores, median (minimum), on three tuning seeds:

| Rule | Prints | Redemptions | Lost | Lost with caps at 1.5 to 3 times the demand |
|---|---|---|---|---|
| Before | 0.91 (0.51) | 0.92 (0.75) | 8.3 | 6.2 |
| Up to 2, with cubes | 1.00 (0.96) | 0.96 (0.71) | 8.8 | |
| Up to 4, with squares | 1.00 (1.00) | 1.01 (0.99) | 9.1 | 6.8 |

With match levels and a delay, that boost raised the loss from 19.6 to 24.5 and the highest delivery to 1.13, so it counts only checkouts without levels.
The boost by a store's own delivery rose from 0.5 with the square to 1 with the cube. Without levels, one-week offers with a four-day delay still deliver
only 0.34 of a redemption cap (0.30 before), and 0.94 of a print cap (0.37).

On unused seeds, real clients went from 0.84 to 0.93 of dated redemption caps, and stayed at 0.92 to 0.93 of undated ones. Print caps were at 1.00 and 0.97 before and after.
Most of those redemption caps were below 35 in all. A decision among 60 capped offers takes the learner 16.9 µs, against 14.2.

## Comparators

`centralized` integrates a chain-wide price for each cap from exact totals, and stops at the cap. Its pinned results without caps are unchanged.
`local-only` gets its tranches during outages too: otherwise it delivered 0.35 in a demo, for want of a link that it does not need.
The Lagrangian dual is within 0.1% of the linear program's optimum on small chains.
