# The comparators

`python -m benchmarks.fedlinucb_paper` gives regret 93.5 (sd 12.5) with 392 messages over 20 runs. The authors' stored runs
have 92.2 (sd 9.8) and 400. A test shows that the simulator's `fedlinucb` makes the same decisions and uploads as that
implementation on unit vectors.

As published, these learners fit one model for all clients and never forget. They get one model per segment and a half-life,
and their uploads are free. Geometric mean of regret over the seven standard workloads, seed 0
(`experiments/tune_comparators.py`):

| Learner | Bonus | Half-life, days | Log threshold | Regret |
|---|---|---|---|---|
| pooled-ucb | 0.3 / **1** / 3 | 1 | | 1,792 / **1,119** / 1,180 |
| pooled-ucb | 1 | 0.25 / 4 | | 1,126 / 1,153 |
| fedlinucb | 0.3 / **0.6** | 1.5 | 1e-4 | 1,859 / **1,618** |
| fedlinucb | 0.3 / 1 | 4 | 1e-4 | 1,746 / 1,788 |
| fedlinucb | 0.3 / 1 | 4 | 1e-3 | 1,959 / 1,779 |
| async-linucb | 1 | 1 | **1e-4** / 1e-3 / 0.03 | **1,176** / 1,217 / 1,476 |
| async-linucb | 1.5 | 1 | 1e-4 | 1,211 |
| async-linucb | 0.5 | 0.5 | 1e-3 / 0.1 / 10 | 1,231 / 2,028 / 2,821 |

All three lose most to the differences between stores, which they do not model: `rotation` costs at least 18,400 with any
setting. A lower threshold moves them towards `pooled-ucb`; at 1e-6, `fedlinucb` did not finish in 15 minutes. A threshold of
1e9 overflows the batch size, and was dropped. Under an outcome delay their deterministic index has no feedback, so every
store shows the same offer, and they are not reported there.

river and Vowpal Wabbit run one model per store on a sample, and each workload takes the best of a small grid. Vowpal Wabbit's
per-action interface, which knows about eligibility, was not tried: it needs 60 lines of input per decision.
