# A budget for the regret of shared decisions

## The problem

Chains of 5 to 100 stores had 1.11 times the regret of their stores alone, and `four-types` 1.33 with the new store learner. On `four-types`
the view saved 28% of that regret, and the survey alone cost 45% of it. The survey was priced correctly: a jump is likely enough to pay for
monitoring. But in a chain that has none it is a pure loss, so an expected value cannot give "never worse than alone".

## The design

`demand/regret_budget.py` predicts what a store loses alone, from the variance between its offers, its traffic and the delay. Shared decisions may cost 3% of
that, plus 40% of the share that the chain's means have been shown to save. The constant 0.7 of the prediction fits `four-types` (0.84) and `thin` (0.63).

| Request | Bound |
|---|---|
| Survey, monitoring, niches | They fall to 0 over the budget's second half |
| Probes | Only in a small chain, and there also before their rows arrive |
| A fallen offer, a suspected jump | None in a large chain: a store alone would test them too |
| Ladder | Every other rung below 95 stores |
| Census | Four stores, if the budget has room or they are under 3% of the chain |

The census is for the operator, and gives K323 its intervals. 150 stores without keys and with six new offers a day get intervals of about 0.6 to 1.7 times the
rate on three to five of the first six days, and 79% to 83% of them keep their budget. They have 150 increments for 182 sets of offers, so most sets get none.

## Results

Regret over `local-only` with the same store learner, which changed between the rows.

| Variant | `small-chains` | `four-types` | 12 chains of the K226 test |
|---|---|---|---|
| Before | 1.04 ± 0.04 | 1.33 | Failed |
| A budget from the prior, with a census in every chain | 1.00 ± 0.07, but 1.3 to 2.0 on seven chains of under ten stores | 1.10 | |
| + a census only if affordable, and runs that continue only if the store is still drawn | 0.95 ± 0.04 | 1.07 | 0.93, worst 1.04 |
| + only shown savings, pessimistic costs, and a bound before the rows arrive | 0.99 ± 0.04 | 0.71 ± 0.15 | 0.92, worst 1.02 |

## What failed

- **Removing the small chain's weight** (`SMALL_CHAIN_SIZE` 25 for 190) and relying on the budget: 1.01 against 0.95, and 1.16 against 1.07 on `four-types`.
- **Charging every row.** The first round of a late launch spent the whole budget of a chain of 2,000 stores, although those stores had nothing better to serve. It then
  never monitored again. A large chain's decisions are now free for one response time after their offer's start.
- **Bounding all requests.** An offer that had fallen to 0 was never measured again.

## Open

K231: 50 unrelated stores with 60 offers have 1.28 times the regret of `local-only` over two days. Without any view, with the same shared decisions, they
have 1.09. Starting from a store's default prior, the view's means and their variance alone give 1.23, and its spread alone 1.20. A spread that is wider than the true one
gives 1.34. So the rest lies in how a store uses a view with one or two rows per offer, and no budget removes it.
