# Match levels: lifts in the store and in the chain

## Problem

Every customer of a store got the same ranking. On chains calibrated on dunnhumby's data that loses about a third of the value.
docs/match-levels.md states the model. This entry has the choices and their measurements.

All figures are percent of the value lost, on tuning seeds of `python -m benchmarks.regret` with 3,000 stores, 60 offers and 28 days.
Private decisions ran in about 120 stores. One run has an error of 5% to 10%, and the learner and the demand changed between tables,
so compare only within one. Store parameters were tuned on replays of recorded views.

## Privacy argument

A level is private, like eligibility. The planner sees neither, and a checkout is charged before either is read. A run that names
level l is a run of an offer for which only customers with level l are eligible. A customer still moves one count and one sum by at most 1.
The level of a run comes from the view and the lottery. Lifts, shares and scores are private state, which only private decisions read.

One bit is new and public: whether a checkout has had `match_levels` at all. It decides whether the store fits and saves lifts, and
whether it joins a level's panel. Given that bit, a refresh makes the same calls and a saved state has the same size.
Purchases can depend on earlier coupons, and so on other customers' outcomes. That effect is outside the guarantee, as it is for redemptions.
`test_non_interference.py` has levels among its secrets, and `test_running_time.py` compares calls and sizes.

## The store

- **One rate per offer.** A decision adds its lift to the exposure, so cohorts, delays and episodes are unchanged. When lifts change,
  the exposure is rescaled, so an open decision keeps only its level. Without levels no fit runs, and the decisions are the same as before.
- **The view's mean is one more observation** of the cells' weighted mean. A likelihood conditional on each offer's total learns nothing from
  an offer that is served at one level. The fit agrees with the exact posterior's mode to 5% (`test_match_levels.py`).
- **None is not level 0.** Otherwise a store that passes levels only sometimes teaches level 0 the mean.

| Change, on replays | Effect |
|---|---|
| Ascending default lifts instead of flat ones | 0.85 times the loss with a 4-day delay, 0.91 without; 1.07 with unordered labels |
| The catalogue's lifts 1, 2, 4, 8 instead of flat ones | 0.84 with the delay |
| Each level's own reported share | 0.98 with the delay |
| A hypothesis of weak lifts, and more weight on useless ones | Weak lifts 1.55 to 1.11, useless ones 0.57 to 0.47. Ignoring those levels has 0.88 and 0.41 |
| An uncertain scale of the initial lifts | With a reversed catalogue, 4 of 10 lone stores lost 18% to 52%. Now all lose under 8% |
| Optimism 0.2, 0.4, 0.7, 1.0 | 1.03, 1, 0.97, 0.99 |
| The horizon's discount at 2, 10, 50 | Within 1% |
| Dropping the chain's counts where the store contradicts them | A store with reversed labels lost 87% for good. It now loses 1% to 36% over 12,000 checkouts, and then under 1% |

### What failed

| Attempt | Result |
|---|---|
| An ended offer's own counts as its mean rate | With one decision that is near 50%. Thousands of such offers made every served level look ten times worse than level 0. An independent tester (a model) found it. The state now keeps each offer's last prior |
| Keeping the evidence only of offers that were active until they ended | A recall pauses an offer first, so most weekly offers were lost |
| More optimism for the shared lifts | 1.02 and 1.09 times the loss, at twice and four times their variance |
| Squaring the probability that levels matter | No better than a higher prior of useless levels |
| A weight of 0.3 for keyless checkouts in the shares, since most shared decisions have a key | No effect (1.01) |

## The chain

True lifts, given to the stores for nothing, had 0.74 times the loss, and 0.90 with the delay. That justified building it.

Each level is one more demand, whose slots carry the level in their tag. So a row needs no column, the trust weights apply as they are, and
no past demand is needed to tell a row's level. A level drawn by a further lottery would have needed past probabilities. The chain publishes
each cell's counts, and not lifts: its shares of the levels come from noised counts, and a store knows its own exactly.
A level's counts get 20% of the budget instead of 6%.

| Workload (seeds) | Chain and stores | Only stores | Levels ignored |
|---|---|---|---|
| `matches` (1 to 5) | 1.6, 2.4, 2.3, 2.1, 2.5 | 2.1, 2.8, 2.3, 2.3, 2.5 | 21, 36, 41, 39, 46 |
| `matches` (6) | 1.0 | 11.2 | 17 |
| With a 4-day delay (1 to 4) | 4.8, 5.8, 5.8, 5.0 | 5.0, 5.8, 6.2, 4.9 | 23, 38, 43, 41 |
| Useless levels (1 to 4) | 0.65, 3.2, 1.9, 1.15 | 0.58, 3.3, 1.4, 1.1 | 0.40, 3.6, 1.6, 1.15 |
| Reversed lifts (1) | 2.4 | 2.6 | 25 |
| Weak lifts (1) | 1.0 | 1.6 | 1.1 |
| Lifts that differ by offer, in both directions (1) | 1.6 | 6.2 | 34 |
| 8 unordered labels (1) | 2.2 | 3.8 | 30 |
| Half of the offers new each week (1) | 4.2 | 4.8 | 36 |
| 100 to 400 checkouts a day (1) | 4.9 | 5.6 | 21 |

The chain's design is the product. `-l federated,learning.demand.match_levels.INFORMATION_VALUE=0` runs the other. It costs customers: 76% are unspent after
28 days, against 90%. On seed 6 one offer dominates, and the second is much better only at level 1. A store that serves one offer cannot see how far
offers depart from the shared lifts, so it never tests that cell. Small chains and those with distributed privacy keep this weakness.

`INFORMATION_VALUE` of 0.03, 0.1 and 0.3 had 1.05, 1 and 1.08. A prototype that ranked the levels' panels before the probes lost 17.3 against 14.4 with
weekly rotation and the delay. With them last, and a later demand, it is 13.1 against 13.6.

### The price of a shared decision

A matched private decision earns more, and more offers compete. `summarize_revenue` therefore adds the lifts' variance between customers to an offer's spread.
Without that the loss is 1.04 times as high, and a prototype on the earlier demand, which also asked for less precision, gained 11%.
Counting all of the lifts' uncertainty in it cost 1.14 times the regret with useless levels.
A quarter of it has 0.50, 3.5, 1.7 and 1.2 there, which is 1.08, and changes the other workloads by under 6%. The useless row above is from before that.

### Faulty stores

A row's sum is clipped around its count times the cell's rate. Clipping both around their own means doubled a false row's effect: false values in 2.5% of the
rows cost 14% more regret, as an independent tester (a model) measured. It is now 4%, over three seeds and two patterns.

## Comparators

| Learner | `matches` (1 to 4) | With the delay |
|---|---|---|
| `federated` | 1.6, 2.4, 2.3, 2.1 | 4.8, 5.8, 5.8, 5.0 |
| `local-only` | 3.2, 4.9, 4.9, 4.0 | 6.1, 8.8, 8.9, 7.6 |
| `centralized` (1 to 3) | 0.6, 1.0, 0.9 | 2.0 on average |
| Vowpal Wabbit, one store per seed | 6.3, 24, 17, 7.6 | 27, 39, 38 |

Vowpal Wabbit (`benchmarks/regret/contextual_peer.py`) has the best of about 25 settings of SquareCB, ε-greedy and the learning rate, chosen on these same seeds.
ε-greedy lost 17% to 77%. It has no model of late rewards, so with the delay it learns a decision after a fixed wait, the best of seven settings.

## Cost

The lifts' fit is 14% of a simulation's CPU time, and the decisions 7%. The store's posterior is 55%. On a loaded machine, 12,000 stores took 22 minutes, and lost 1.4% on seed 1.
600 offers with 300 sampled stores took 12 minutes under the profiler, and lost 4.2%. A store that passes levels saves 224 more bytes for each offer, and 4 KB.

Real learners lost 11.6 and 13.3 in five days on two chains of 25 stores, where the simulator has 10.1 and 13.2. One run of `benchmarks.fleet_agreement --contexts` with 150 stores lost
1.48 times the simulated value, at a load of 150 with views four hours old. The first panel reached its coordinator, but such a chain asks for no further runs.

## Next steps

1. Repeat that run on idle cores, with 1,000 stores or more, so that real processes serve the levels' runs.
2. A level's runs also show the offer's mean, at a fraction of a probe's regret. The fit of the means ignores them. Shared decisions are a quarter of the loss.
3. The levels' demands are steady, and do not count the runs in flight. `rounds.py` could.
4. The fit ignores decisions without levels, although they select the offers that are served at level 0. A lone store that mixes both, with 600 offers, puts a lift of 8 at 2 to 4.
5. Shares of the levels that differ between stores were not simulated: the workload format has one set of contexts.
