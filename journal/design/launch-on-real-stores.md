# The launch on real store processes

## Problem

12,000 real stores had over twice the simulator's regret in the 15-minute run, and only 122 uploads after 100 s. It was unknown
whether a store's first steps cost too much CPU time or its protocol waited. Both did, and the demo itself added waits.

## Method

`fedbandit demo --real-time --duration 60 --outage 75 85` on 4 shared Xeon cores with Python 3.12 and three replicas, with the
thread time of each part measured inside every store. 1,500 stores have the density of 12,000 on 32 cores, which leaves a store
2.4 ms of CPU time per second. 700 stores leave the cores unsaturated, and so show the waits alone. One run each. The first panel is
70% of such a small fleet and 25% of the large one.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The demo froze a store's clock until the start, and a step's padding ends by that clock. Its links also came up only 4 s before | No request before the start. Half of the stores had a view after 10 s, and no upload was acknowledged in 45 s | The clock runs and the link is up before the start. Reported traffic starts at the first checkout, or a store that was set up early would understate it |
| That clock also stops at the first unserved checkout, and checkouts were served in batches. Each padded step and each reply waited for the next batch, and polled meanwhile | 3.3 s per upload on idle cores, and 21 steps in 10 s for 11 snapshots | The background thread wakes the checkout thread and waits for it: 0.5 s and 13 steps |
| The first plan waited for a 4-second timer | 48 plans after 4 s | It starts at the fifth checkout: 273 |
| A refresh of the learner takes 5.5 ms with cold caches. It ran 14 times in the first minute, and once for each view | Half of all CPU time. Everything else takes 1.3 ms per second | See below |
| Before any evidence, the view asked for a download every 5 s, and the same estimates were published again every 15 s | Three useless views in 45 s, at 12 ms each. Each also delays the next view by the minimum interval | Belongs to the demand |
| The first run has 41 decisions, which take the median store 23 s | A tenth of the panel is acknowledged after 10 s, even on idle cores | Belongs to the demand |

On saturated cores each wake-up waits for a second or more, and an upload needs about ten of them: it took 12 to 16 s. So a small
excess of CPU time delays the launch by much more than its size.

| Uploads acknowledged after | 10 s | 15 s | 20 s | 30 s | 45 s | Regret in 60 s |
|---|---|---|---|---|---|---|
| 1,500 stores, before | 0 | 0 | 0 | 0 | 0 | As `local-only` |
| 1,500, first change, and refreshes only from 48 checkouts | 1 | 1 | 2 | 4 | 156 | 12.1, as `local-only` |
| 700, first change | 1 | 10 | 34 | 142 | 292 | 7.6 |
| 700, first three changes | 38 | 77 | 121 | 229 | 340 | 6.5, against 4.0 for `centralized` and 9.5 alone |
| 1,500, all three, refreshes from 48 checkouts, runs of 15 decisions on half of the stores, and no polling before evidence | 0 | 0 | 0 | 2 | 7 | 12.3, as `local-only` |

**At full density the launch is still late.** In the last run 453 stores had sealed after 30 s, but an upload took 31 s. A tenth of the
stores had not opened when the campaign began, and the stores got only 1.6 to 2.1 ms of CPU time per second. Other jobs shared the
cores and the disk, and the three replicas weigh eight times more on 4 cores than on 32. That run's delay was not traced. The next step
is the same measurement with 12,000 stores on an idle machine, with a cheaper refresh.

## The first runs, simulated

Four seeds of the group `launch`, with downloads at least 9.4 s apart as in the demo. Regret over 0.3.0's `centralized`:

| Expected redemptions of a first run, and the first panel | 1.5 and 3,000 | 0.6 and 3,000 | 0.3 and 6,000 | 0.6 and 6,000 | 0.9 and 8,000 |
|---|---|---|---|---|---|
| | 1.87 | 1.77 | 1.68 | 1.60 | 1.58 |

A useful view after 10 s needs runs of at most 4 s, or 10 decisions. At ε = 1 their noise has six times the variance of their
outcomes, so it takes nearly every store, and each may upload only once in ten minutes. The shortest runs above already lose.

## Wrong guesses

- The stall meter's reads of `/proc` were suspected. They take 0.06 ms per second.
- Rarer refreshes alone did not end the saturation: the time went to the views, and to the polling of waiting threads.
