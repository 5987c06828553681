# The waits of a launch

## Problem

With the stores on ten machines, the median store of the brief's run had a useful view, from 1,000 increments, after 13.3 s. The limit is about 7 s, and the target 8.5 s.
Regret was 2.0 times `centralized`, against a target of 1.6. Uploads arrived from 2.2 s on, but no view used one before 8.1 s. The waits had never been timed apart.

## Method

`python -m benchmarks.campaign_time record-launch DIRECTORY --stores 12000`, then `show DIRECTORY`: the first 30 s of the 15-minute campaign, with the same checkouts and campaign end.
One idle virtual machine with 32 AMD EPYC cores and Python 3.12. **Nothing was run on separate machines.** On one, the demo allows a store a download only every 9.4 s, and on ten every 3.75 s.

A model's size used to be inferred from its time. That is logged time, which lags by up to a second, so the leader now logs each publication with its increments.
By the old measure, one run each, 0.4.0 had 10.9 s and `e0125305` 10.3 s, with 4.87 and 4.67 of regret after 30 s. So the bug fixes did not slow the launch. They added 1.5 GiB to 46.0.

## Where the time goes

Three runs of each commit in turn. The first four rows are means over the stores that made the first 1,000 uploads.

| Wait, s | Before, `9c31f3e5` | After | Limit, and what it is |
|---|---|---|---|
| Start to the first shared decision | 2.07-2.09 | 1.87-1.89 | About 1.6: six checkouts |
| From there to the seal | 2.86-2.90 | 2.63-2.64 | About 2.4: the run, and its wait for outcomes |
| Seal to reservation, and both commits | 0.10 | 0.10 | 0.05: the step's padding |
| Grant to upload | 0.46-0.47 | 0.50-0.51 | 0.2: a round trip and the padding. The rest is a new connection |
| **The estimator's run starts at** | 7.15-7.38 | **6.91-6.93** | About 6: the 1,000th upload without those waits |
| Increments in its model | 999-1,081 | 1,042-1,057 | |
| The estimator's start and imports | 0 | 0 | It starts with the leadership |
| Its fit and commit | 0.16-0.19 | 0.17-0.20 | A cold fit |
| Commit to the median held reply | 0.26-0.35 | 0.27-0.35 | |
| Reply to the median store's use of it | 1.11-1.41 | 1.29-1.76 | 0.1 on a store's own core. Here 12,000 views of 8 ms share 32 |
| Stores that missed it, for their minimum interval | 920-965 | 56-147 | |
| **Useful view, half of the stores** | 9.0, 9.5, 17.6 | **8.7, 8.8, 9.3** | 7 |
| 90% of them | 12.0, 12.6, 19.1 | 10.4, 11.0, 11.5 | |
| Regret after 30 s | 4.38, 4.53, 4.71 | 4.20, 4.42, 4.55 | 3.6 to 4.4, simulated |

The 17.6 s is a cliff of the measure: that run's first model had 999 increments and arrived after 8.9 s, and the next one had to wait 9.4 s. The 13.3 s on ten machines looks like the same cliff.
The changed code can still fall off it. **The ranges of regret overlap, so three runs show no gain in it.** The machine is 80% busy from 5 to 10 s, and over 90% after that.

## Changes

They were timed together at full size. Each acts on its own rows of the table.

| Change | Gain | Cost |
|---|---|---|
| A plan started and was sealed only at the next step, every 0.9 s. The planner now predicts both from counts, and gets a step on a grid of 0.15 s | 0.20 s and 0.25 s | A few steps per plan in a busy store, and at most one in a slow one |
| The leader checks every 50 ms whether the increments still multiply, and runs no fit meanwhile. The policy saw that once a second, and discarded the models | The run's start varies by 0.02 s, not 0.23; and by up to 1 s in earlier runs. No gain in the mean | The first fit is cold |
| The first model does not wait for the fit of the day's recorded results | 1.02 s became 0.54 s with 600 offers, in a replay of one job. With 60 offers it pays for the cold fit | Those results follow within 5 s |
| Before any evidence, the download interval grows with the distance from an offer's start | The missed stores above, and the next table | [Stores that poll](../bugs/tokens-spent-before-launch.md) |

The last is the one that matters to a real chain, and the demo cannot show it. One real store that holds, with the real estimator on a manual clock:

| The chain was set up so long before its start | 1 min | 15 min | 30 min | 3 h | 10 h | 24 h |
|---|---|---|---|---|---|---|
| From the first panel's rows to the store's view, before, s | 2 | 21 | 30 | 234 | 654 | 369 |
| After, with steps of 1 s | 2 | 2 | 2 | 2 | 2 | Not run |
| Requests and publications until the start, before | 3, 1 | 16, 6 | 30, 11 | 98, 61 | 164, 162 | 296, 220 |

A store that waits makes fewer than half of those requests now, and an idle store with evidence as many as before. The 3 h and 10 h were measured with the first version, below; a test covers 3 h.

**Timing channels.** The prediction reads only counts and times of checkouts, which the planner had already. A request stays on a fixed grid, after a padded step. It shows when a run ended to 0.15 s instead of 0.9 s;
visits are not protected. `test_plan_steps.py` checks that it shows no running time, outcome or exact time of a checkout.

**The growth that ends the wait** was 50% a second. Checked continuously, that gave a first model of 930 to 1,140 increments in a simulation of the arrivals, where 1,000 to 1,390 had been seen.
We chose 45%, which keeps that size, knowing the measure's threshold.

## What failed, or was not built

| Option | Result |
|---|---|
| A hold that expires unchanged does not restart the minimum interval | Built, and removed: holds no longer expire just before a launch |
| An interval equal to the distance from the start | Evidence that came 15 minutes after the start took up to 351 s, because the early downloads were spent. With four times the distance, all 56 combinations of set-up and evidence took 2 s |
| The checkout wakes the background thread | It would put a checkout's exact time into a request's. Not built |
| Publish every early model | Simulated, downloads every 5 s against every 9.4 s: 3.85 against 3.73 after 30 s, four seeds each. No gain, and each model takes the one machine 4 s |
| Connect before the seal | 0.3 s: an upload closes the held connection, and the next takes two round trips. It needs a new call in every transport, and a store that holds nothing meanwhile. Not built |
| A cheaper view | Refresh 4.2 ms, commit 0.9, decoding 0.8, prior 0.5. With warm caches the refresh takes 1.7 ms and the decoding 0.2. Its largest step has a quarter of it. Not changed |

Wrong guesses: that the estimator's start, its schedule or the pacing of the holds cost seconds. Together they take 0.5 s. And the views before 8 s were not lost time: the estimator trusts a panel only from 5% of its members on, and those arrive at 4.5 s.

## The whole run, at `d51b8fef`

One run of 900 s on another machine with 32 AMD EPYC cores, which was slower: in the first 30 s a store took 2.36 ms of CPU time a second against 1.93 to 2.14, and waited 708 ms for a core against 325 to 485.
It also had later changes of the servers, and the old code was not run there, so the machine is the likely cause and not a proven one.

The audit passed, with 27,002,304 decisions and 8,020 increments in 52.4 GiB. **Regret was 11.0, or 1.89 times `centralized`.** Earlier runs had 11.3, 11.6 and 13.5.
The first model's run started at 6.91 s with 1,043 increments, and its median reply left at 7.72 s. **Half of the stores used it after 10.4 s,** 90% after 12.7 s and 99% after 16.1 s.

| Until, s | 10 | 30 | 120 | 300 | 900 |
|---|---|---|---|---|---|
| Regret | 3.18 | 4.66 | 5.77 | 7.53 | 11.02 |
| Simulated, mean of four seeds | 2.78 | 3.85 | 4.98 | 6.47 | 9.77 |
| `centralized` | 0.29 | 0.54 | 1.48 | 2.90 | 5.82 |

## What stands in the way

- **8.5 s, missed by 0.2 to 0.8 s, and by 1.9 s in the whole run.** The median reply leaves the replica at 7.4 s. The remaining 1.3 to 1.8 s, and 2.6 s in the whole run, are the simulated stores' shared cores. The new connection is another 0.3 s.
- **Regret of 1.6, which is 9.3.** The simulator has no step, connection or shared core, and has 9.43, 9.48, 9.71 and 10.46 on this workload, or 1.68 times `centralized`. 0.4.0's has the same figures.
  So removing every wait would not reach the target. The 1.44 of docs/regret.md is for other seeds of the workload.
- **The first model slows the other uploads.** There were 1,050 at 6.9 s and 1,320 at 10 s, where the simulated arrivals have over 2,000. They catch up by 15 s. Open plans take the waits of a newer view, and 1,200 stores show the same pause,
  so we suspect that and did not trace it. It belongs to the learner.

## The estimator in a storm

Its CPU time depends on the storm's duration and not on its exchanges: it uses at most half a core, at a low priority. The benchmark's storm is a chain's first evidence, so its fits are cold, and half of each job was the recorded results.
With 4,000 stores in 3 s and 600 offers on four shared cores, it took 396, 238 and 222 µs an exchange before, and 281, 180 and 209 after, in turn. Part of that gain is work that now follows the storm.
A storm that adds less than 45% to a chain's increments in a second gains nothing. The fit itself was not changed: its largest part, the factors, has 29%.
