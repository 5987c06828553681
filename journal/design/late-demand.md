# One demand for immediate and late redemptions

[demand-rounds.md](demand-rounds.md) and [regret-budget.md](regret-budget.md) continue this entry, and have the present figures.

## The problem

With a 4-day delay and 1,000 checkouts a day, release 0.3.0 lost 23.5% of the value on `hard`, and a fixed rule in place of
its demand 16.5%. That rule knows the delay and watches for no change. Neither priced the customers, so 119 days lost 19.8% and
16.6%. Without customer keys, each rotation was a new launch (K323).

## The design

The value of evidence is unchanged (`demand/value.py`). These parts are new:

| Part | Rule |
|---|---|
| Plan and wait (`design.py`) | On a grid of both, the shortest payback time: the loss until the evidence arrives, plus its cost, over the loss rate that it removes. The stores that are free limit the evidence. Offers with similar curves share a wait |
| Stores' own learning | It is delayed by the same curve. Otherwise they seem to learn alone within hours, and only short waits pay |
| Allowance (`supply.py`) | Each day of each offer gets an equal share of 60% of the customers. A price on a customer keeps the demand within it |
| Depletion | A spent customer lengthens all later runs. That is a second price, as far as runs take hours |
| Unknown level | Runs are sized for one standard deviation below it, and waits double, by at most four hours, while hardly any redemption has arrived |
| Launch | If the windows suggest late redemptions, 24 stores first show the traffic and whether any come at once |
| Survey | It yields to the probes when stores are scarce, and its value starts when it ends |
| Rotation | Probes pause one cycle before many offers start. The campaign's age includes the rows of ended and retired offers |
| Anchors (`anchors.py`) | See [chain-delays.md](chain-delays.md) |

`experiments/fixed_demand.py` is the fixed rule on the new estimator.

## Results

`python -m benchmarks.regret GROUP` on tuning seeds, with the stores' learner of 0.3.0. Ratios are geometric means with their standard errors.
No report seed and no workload of another author was used. The code is that of commit 3af1996. Rows with * are from just before its last
repair of the estimator, and rows with ** from 221a7a5.

| Group | Runs | Value lost, % | Over 0.3.0 | Over `centralized` of 0.3.0 (target) | Over the best `centralized` | Over `local-only` |
|---|---|---|---|---|---|---|
| `hard` * | 6 | 18.7 | 0.78 ± 0.03 | 1.59 (1.35) | 2.45 | 0.43 |
| – with the fixed rule | 6 | 18.1 | 0.74 ± 0.04 | 1.53 | 2.35 | 0.41 |
| `long` * | 2 | 13.7 | 0.77 ± 0.03 | 1.24 (1.1) | 2.58 | 0.50 |
| `retail` | 4 | 12.3 | 0.85 ± 0.03 | 1.15 (1.1) | 2.49 | 0.50 |
| `119-days` | 2 | 11.8 | 0.54 ± 0.02 | 1.03 (1.25) | 2.38 | 0.42 |
| `weekly` ** | 4 | 21.8 | 1.01 ± 0.03 | 2.16 | 4.85 | 0.97 |
| `late-chains` ** | 12 | 18.4 | 1.04 ± 0.04 | 1.42 | 1.76 | 0.78 |
| `thin` ** | 4 | 2.6 | 0.53 ± 0.04 | 2.78 | 2.87 | 0.18 |
| `eligibility` ** | 4 | 6.3 | 1.08 ± 0.07 | 4.78 | 4.79 | 0.55 |
| `chains:0-11` | 12 | 4.7 | 1.01 ± 0.04 | 1.44 | 1.56 | 0.53 |
| Three of `standard` | 3 | 0.7 | 1.06 ± 0.04 | 1.93 | 3.95 | 0.18 |
| `launch` | 4 | 5.6 | 0.82 ± 0.03 | 1.46 (1.4) | 1.77 | 0.20 |
| `small-chains` | 16 | 2.9 | **1.12 ± 0.04** | 1.21 | 1.83 | **1.11** |
| `four-types` ** | 6 | 0.25 | 0.93 ± 0.10 | 0.69 | 1.67 | **1.82** |

The derived demand does not beat the fixed rule over a few weeks. It wins over 119 days: 11.8% against 16.6% on two seeds of the reference
generator, in an earlier state. Immediate outcomes gain only at the launch and with thin traffic, so the target of 0.9 is missed.
Small chains regress, partly through the ladder: without it they had 1.07 ± 0.06, and with it 1.14.

K323, with 150 real stores without keys and a new set of offers each day: 7% of the stores were out of budget after day 1, and 11% after day 5, against two thirds
before. So few uploads gave no offer an interval that ends below 100%.

## The path, with what failed

Value lost in percent on six seeds each of `hard` and `long`, from the reference generator. These runs were coarse: 200
sampled stores, an estimate every two hours, no cycles and no availability. That adds about a tenth. The mean of six has an error of about 4%, so
single steps are mostly unresolved, and few changes were measured alone.

| Variant | `hard` | `long` | Shared decisions on `hard` |
|---|---|---|---|
| Fixed rule, old estimator; new estimator | 18.9; 18.4 | 11.1; 11.2 | 6.6%; 6.9% |
| Payback design and allowance | 20.0 | 13.0 | 9.1% |
| + a model of the usable checkouts, half the rate of probes | 19.9 | 13.2 | 8.2% |
| – with a price on busy stores, and longer waits | 22.6 | 14.1 | 5.8% |
| – with a quarter of the rate, and all of the error pending | 20.8 | 12.2 | 6.3% |
| + pessimism, depletion at 0.01, the pause, all of the error pending | 20.9 | 11.5 | 7.7% |
| + depletion at 0.025, a higher rate, a narrower prior of the offers' variance | 18.7 | 11.4 | 7.8% |
| Three later states, which differ by repairs of the estimator | 18.7; 19.3; 19.2 | 11.6; 10.9; 12.2 | 7.4% |

- **The optimum is flat in the wait above a day, and steep below.** On four seeds the fixed rule had 1.24 times its loss at 0.6 days,
  and 0.97 at 1.8. Runs of 250 decisions had 1.17, and of 900 1.04. Without its follow-up it had 1.00, at 2.8% shared decisions.
- **Concentration loses.** A price that leaves the scarce stores to the likeliest offers was the worst variant. The offers'
  variance is underestimated (0.33 for 0.51), so the winner is often an unlikely one.
- **Run lengths from the mean curve** were about a third of what the median curve needs, because some mass stays on immediate redemptions.
- **Short slots for the ladder** asked a new panel every four minutes until the first evidence, each too sparse for any weight.
- **Monitoring in slots of weeks** took a tenth of the stores for the whole campaign, since all members start at once.
- **Scaling monitoring by how well a mean is known** ended it for an offer that had fallen to 0. It now yields only to actual probes.
- **Doubling every unconfirmed wait** saved increments at a launch, but held through the first week of `hard`: 19.5% against 16.6% on four coarse seeds.
- **The hard minimum over the grid** jumped by half when 1% of the stores were faulty. It is now a soft one.
- **60 s between downloads while rows were too few for an age** made the simulated launch 1.7 times worse. It now applies only before any trusted row.
