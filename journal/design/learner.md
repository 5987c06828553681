# One model and a per-customer budget

## The problem

Release 0.1.0 had about one detector per stress workload and 374 constants. It was 1.23x its centralized learner on the tuning
workloads and 1.5 to 1.7x on random chains. A store uploaded once in its life, so the chain was nearly blind after the launch.

## The design

docs/learning.md has the model and docs/sharing.md the demand. Three choices replace most of the detectors:

- **Heavy-tailed steps of one random walk** replace shifts, returns, volatility and jumps.
- **The view carries the path, and a store keeps buckets of counts.** The store recomputes its posterior from both, so it needs
  no rule for "the view corrected itself" against "the rate moved".
- **One value-of-information rule** replaces five requirements and the pacing.

Tuning used chains 0 to 47 and seeds 0 to 2, with a sample of the stores and one seed per chain. Differences under about 3% in
a mean, or 15% on one chain, are noise. Ratios are regret over the release's `federated` unless stated.

## What each change gained

| Change | Effect by itself |
|---|---|
| The first complete version | 0.76 on random chains, 1.3 on the standard seven |
| Student's t in the store-offer effect | Chain 10 from 1.05 to 0.73, chain 34 from 0.95 to 0.56. It costs at a launch without tails, until the chain lowers the tail's share |
| A store learns its excess drift | `local-only` on long-outages from 1.37 to 1.15 of the release's |
| Waits chosen by the value of time, instead of the delays' 60% quantile | With a 2-day delay, from 0.85 to 0.68 of `local-only` on six chains |
| The chain's weight, which is half at 170 stores | Small chains from 1.41 to about 1.0 of `local-only` |
| All of them | 0.745 on 36 middle-sized chains |

journal/evidence-gathering.md has the other way of gathering evidence, and journal/ablations.md the gain of each part.

## What failed

| Attempt | Result |
|---|---|
| Odds of a rise that accumulate over the whole horizon | 3.8x the regret, from retesting. The interval between tests now follows a square root |
| Factors by iterated Fisher scoring | The loadings collapsed to 0. Stateless weighted moments replaced it |
| One lottery for all evidence | A store measured too few offers together to show factors. Hence probes and a survey |
| A survey before the means are known | 47 more regret per store on launch-day |
| Free-form cycles by expectation maximization | Too weak at this noise. A prior over spans and waves is better. Jumps made false cycles until each offer's walk was integrated out |
| Dropping the strongest offer's evidence for a cycle | Biased the cycle's scale |
| The error of cycle loadings in the demand | No gain |
| Extra store variance in small chains | No gain |
| Pooling a store's misfit over its offers | No gain |
| Chains of 300 and 2,000 stores search for tails as little as one of 12,000 | 1.05 ± 0.04 on 14 chains, and 1.54 of `local-only` on one with heavy tails |
| Pooled cohorts at ε = 0.1 | journal/secure-aggregation.md |

## Wrong guesses

- We expected the standard seven to improve with more uploads. They are static, so one upload per store was enough, and the
  release was tuned on them. With the true prior, the new store learner reaches only 0.93 of the release's `centralized` there.
  The remaining gap is the price of watching for jumps, tails and cycles that never come, and of a slower launch.
- We expected factors to be a main gain. They are rarely kept, and removing them costs 1%.
- A launch of 400 stores got worse: 0.66 to 0.78 of `local-only` on four seeds, where the release passed a test at 0.7. The first
  plans were too short for a chain with few uploads to spend (journal/niches-and-outages.md). The test is at 0.7 again.

Part of the gap to the release is its simulator. That one had no spent customers, no estimator latency and steps that revealed the
phases, and the denominators come from it.

## Not modelled

An offer's age, a slope in the store's traffic, and `Offer.segments` in the demand. Some grids and literals in the formulas are
not among the named constants.
