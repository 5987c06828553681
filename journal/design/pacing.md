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
chains, and lowered the median of large caps from 0.99 to 0.96. Next: give a few stores a reserve that is large enough for a run.

## Comparators

`centralized` integrates a chain-wide price for each cap from exact totals, and stops at the cap. Its pinned results without caps are unchanged.
`local-only` gets its tranches during outages too: otherwise it delivered 0.35 in a demo, for want of a link that it does not need.
The Lagrangian dual is within 0.1% of the linear program's optimum on small chains.
