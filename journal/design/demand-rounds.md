# Probes in rounds

## The problem

The demand of [late-demand.md](late-demand.md) lost 18.7% on `hard`, and did not beat a fixed rule. `experiments/loss_decomposition.py`
splits that loss. These are coarse runs, in which stores serve the view's best offer: `hard`, seeds 1 to 10, in percent of the value.

| Shared decisions | Stores differ from their segment | The best offer has no row yet | The estimate is wrong | Total |
|---|---|---|---|---|
| 5.1 | 1.8 | 4.7 | 5.4 | 17.0 |

- **The stores' own exploration nets about nothing.** Seeds 1 and 2 lost 17.0% with real stores, and 17.4% without.
- **The estimator was not the limit.** An exact posterior with the true delays and the true prior lost 12.3% on the same rows, and the product's view 11.9%.
- **The schedule was.** `experiments/ideal_chain.py` has that exact estimator and two fixed rounds per week, and loses 13.1% ± 0.5 on 40 seeds.
  With one round it loses 2 points more. Run lengths of 250 to 700 and waits of 1.1 to 1.8 days are all within 0.3 points.

Traces of single runs showed three failures of control, and none of the value of evidence:

1. **A rate is no batch.** A panel was drawn per slot of three days, with a phase per store. After the first panel, a request arrived as a
   trickle over the next 60 hours, and the demand kept asking for what was already in flight.
2. **A wrong first guess was final.** Nine noisy rows suggested immediate redemptions, so 70% of the stores made runs of 105 decisions.
   The wait then grew to 86 hours, because no store sealed and so nothing contradicted it. The first useful view came after 74 hours.
3. **Runs crossed the night** for a few more decisions, and the wait started after those.

## The design

| Part | Rule |
|---|---|
| Round (`demand/rounds.py`) | One slot for all stores, so the panel probability is an amount. A closed store joins when it opens. Stores of 0.3.0 ignore the field, and answer at the same mean rate |
| In flight | The runs that earlier rounds asked for, times the share of the waits that is still open. A new leader forgets them, and asks for at most one round too many |
| Plan | At most 0.8 days. The seal follows the mean time of the decisions. A run continues if a newer view more than doubles its length and still draws the store |
| Wait | At most a day, or 1.3 times the campaign's age. A third of the stores then seal in time to correct it |
| Margin (`demand/revenue.py`) | The density of a tie with the best other offer that the customer is eligible for, on a grid. It replaces one threshold for all offers |
| Unstocked offers | Only once the counts are precise, and then only the runs that show an arrival |
| Customers | The view has a lowest share of unspent keys, and a store below it joins less often. No upload changes |

## What each change gained

Coarse runs of `hard`, seeds 1 to 10. The error of a total is about 0.6, so the last column uses the loss that the exact posterior expects.

| Variant | Value lost | Shared plus expected loss |
|---|---|---|
| Before | 17.0 | 14.0 |
| Rounds, plans and waits together | 15.9 | 12.7 |
| + waits times 0.65 | 16.2 | 12.3 |
| + the margin on a grid | 15.1 | 12.4 |

- Rounds alone, against steady slots, had 0.91 ± 0.12 of the regret on 11 immediate runs, and 1.00 ± 0.01 on the launch.
- The margin took `eligibility` seed 1 from 7.3% to 6.2%, and rounds to 5.7%.
- On `weekly`, 70% of all runs went to offers without any eligible customer, since each counted as an unknown offer that may have been stocked. A cap of four
  runs then starved offers with a share of 12% and short runs, which looked unstocked too: 11.6% on `eligibility` seed 1, and 4.9% with the precision rule.
- With 1.4 days of customers in place of the assumed 5, `119-days` loses 31.5% without the stores' own check (3 seeds, coarse). A hard limit gave 28.4%, because
  all stores stopped in the same weeks. Thinning the panel by the square of the overshoot gave 23.7% at the power 4, and 20.4% at 2.5. It is now 3, as in the chain's model. The hard
  limit changed nothing with the assumed customers: 11.2% either way.

## Results

`python -m benchmarks.regret GROUP -l federated@2aa9410,sample=N` on tuning seeds, with 200 to 500 sampled stores. Ratios are geometric means with standard errors. The stores' learner and
the estimator changed in the same period, so the gains are not the demand's alone. `hard`, `long`, `weekly` and `eligibility` were used in development.

| Group | Runs | Value lost, % | Over 0.3.0 (target) | Over `centralized` of 0.3.0 (target) | Over the best `centralized` | Over `local-only` of 0.3.0 |
|---|---|---|---|---|---|---|
| `hard` | 6 | 15.7 | 0.65 ± 0.05 | 1.33 ± 0.08 (1.35) | 2.05 | 0.36 |
| `long` | 4 | 9.5 | 0.57 ± 0.06 | 0.86 ± 0.13 (1.1) | 2.10 | 0.39 |
| `retail` | 4 | 11.3 | 0.79 ± 0.05 | 1.07 ± 0.17 (1.1) | 2.31 | 0.46 |
| `119-days` | 2 | 10.8 | 0.50 ± 0.02 | 0.94 ± 0.05 (1.25) | 2.18 | 0.39 |
| `weekly` | 4 | 18.3 | 0.84 ± 0.06 | 1.80 | 4.04 | 0.81 |
| `late-chains:0-9` | 8 | 18.1 | 0.98 ± 0.05 | 1.36 | 1.68 | 0.76, worst 1.07 |
| `standard:0` | 7 | 1.0 | **1.00 ± 0.03 (0.9)** | 1.18 | 1.54 | 0.31 |
| `chains:0-11` | 12 | 5.0 | **1.01 ± 0.04 (0.9)** | 1.46, on 10 | 1.56 | 0.53 |
| `launch` | 4 | 6.1 | 0.86 ± 0.09 | **1.54 ± 0.14 (1.4)** | 1.86 | 0.21 |
| `eligibility` | 2 | 3.2 | 0.56 | 2.50 | 2.50 | 0.29 |
| `thin` | 2 | 2.1 | 0.50 ± 0.03 | 2.04 | 2.13 | 0.16 |
| `small-chains` | 16 | 2.6 | 0.99 ± 0.05 | 1.07 | 1.63 | 0.99; 1.03 ± 0.05 of that commit's, worst run 1.49 |
| `four-types` | 6 | 0.16 | 0.58 ± 0.09 | 0.43 | 1.05 | **1.14**; 0.60 of that commit's, which is 1.9 times 0.3.0's |
| `busy-niches` | 1 | 6.3 | 0.73 | 8.27 | 8.67 | **2.36** |

On `busy-niches` shared decisions are 0.08 of the points. The chain finds one of four niches, in about as many rows as faulty stores could send, so it publishes no others.

## What failed

| Attempt | Result |
|---|---|
| Waits times 0.7 | 1.00 ± 0.03 on 18 runs, and worse coverage with a delay of a week |
| Valuing a run at the rate that would make its offer the best | 1.04 on `hard`, 1.19 on `weekly`, 1.21 on `thin` |
| Twice the variance of unmeasured offers | 1.24, 1.13, 1.25 |
| The value of precision times 0.4; panels of up to 90% | 0.97 ± 0.05; 0.99 ± 0.04. So that scale and the monitoring's are gone |
| A third of the customers' price | 1.02 ± 0.03 |
| Eight times the value of monitoring, without a budget | 0.99 ± 0.06 on seven late chains, from 0.75 to 1.18 |
| 0.4 of the survey | 0.92 ± 0.05 on six standard runs, and 1.25 ± 0.11 on three chains |
| Five changes of the launch: shorter first runs, faster growth, larger panels, more and less value | 1.02 to 1.03, each ± 0.05 |
| A survey that waits three or four times as long as the probes | Narrower intervals under weekly rotation (a median width of 1.85 for 2.65, at four). But under nightly imports one of six seeds had a lower limit of twice the truth. Twice the wait passes those tests, by no known margin |
| A rung of the ladder at six days | No better coverage: it delays the rung of 12 days |

A knowledge gradient was not built. The margin is its derivative for precise means, and the idealized chain leaves about one point to gain on `hard`.

## Open

- **`weekly`.** The idealized chain loses 12% if it knows who is eligible, and 15% if it spreads its runs evenly. The product loses about 21%.
  Its rows have little weight until their counts are significant, and late rounds spend customers on offers that are about to end.
- **A launch with late redemptions** waits 1.5 hours for 24 stores before its first round, which is about 0.3 points on `hard`.
- **K230** is fixed where the operator states `min_delay_s`: the launch is then one full panel that waits one to four times that. Without it, 16% to 23% of a keyless chain upload
  before a fixed delay of ten hours ends, since only uploads can tell that from immediate redemptions in a long window.
- **The chain does not learn how many customers the stores have.** With fewer than it assumes, its first round spends too many. With more, it asks for too little. A store's
  unspent share is public and could be uploaded, which needs a new increment and a new column of the evidence.
- A row's time is the middle of its span, and not the mean time that the seal follows.
