# Measuring regret with real store processes

## Problem

The demo compares real processes on an accelerated clock with two learners simulated in virtual time. A process that
the kernel does not run for a second is four campaign minutes behind at 240x. It must neither gain nor be hidden.

## What a late store does

| Option | Verdict |
|---|---|
| Skip overdue checkouts | Fewer decisions, so less regret. Flatters. |
| Serve them late, with the newest view | Decides from information of the future. Flatters. |
| Charge them as random offers | Fair to the comparators, but the figure then measures the machine's load. |
| Serve all, stop the store's clock at the next checkout, and hold replies until it catches up | Chosen. Lag can only delay views and uploads. |

The first three were rejected by argument, not built.

## The gap between the fleet and the simulator

The first run (300 stores, 2.7 h of `launch-day` at peak traffic, 240x) had regret 291, against 203 for `local-only`
and 93 to 156 for the simulated `federated`. All figures in this file are single runs on shared machines.

| Finding | Effect |
|---|---|
| The real client ignored `campaign_end_s`, so it explored for the default horizon. | 291 to 222 by itself. |
| Wrong guess: only the acceleration. At 60x over one hour the fleet had 123, the simulator 66 to 84. | A slower clock did not close the gap. |
| The stores opened 12 campaign minutes before their first checkout, which lowered their own traffic estimates. Their clocks now stand still until the start. | Not measured alone. |
| Without new evidence the leader ran the estimator once a minute, so demand appeared up to 60 s after an offer's start. The interval now shrinks near a start. | Not measured alone. |
| At peak traffic and 240x a store makes 600 decisions per real second, so the chain learns within three real seconds, between two downloads. 600 stores had regret 115 after 30 minutes and 175 after six hours; the simulator had 107 to 121 after six hours. | The default traffic now rises over three hours. |

## Fitting two cores

On two cores of a slow virtual machine, 200 stores first fell 63 s behind and uploaded nothing.

- `nice` had no effect on the compiling comparators (45% of a core): `start_new_session` gave them their own scheduler
  autogroup. They now share the fleet's session, in their own process group.
- The demo used 25% of a core to measure the replicas' memory twice a second. It now does so every five seconds.
- The launcher blocked for tens of seconds reading `smaps_rollup` of starved stores. Sampling now has a time limit.
- Stores woke 10 times a second. They now wake three times, and the link wakes one when a reply is waiting.
- The largest stores, with eight times the mean traffic, lagged most. The default workload caps sizes at twice the mean.

These changes were measured together only.

## The default workload

Federated over `local-only` regret in the simulator, with the download interval and traffic that two cores allow:

| Stores | Workload | Range over noise seeds |
|---|---|---|
| 200 | `launch-day` | 0.74 to 0.92 (3) |
| 100 | 60 offers, 2 segments, similar stores | 0.65 to 1.13 (5) |
| 200 | the same | 0.47 to 1.15 (12) |
| 200 | the same with 40 offers, rates near 8%, offers closer together | 0.42 to 0.55 (12) |

At ε = 1 a store affords about one increment, so 200 stores cannot measure 60 offers with rates near 3% reliably. The
last row was briefly the default. Then the prior of small chains was widened (wrong-views.md), which removed the bad
runs and most of that workload's advantage: 0.80 to 0.87 at 150 stores, against 0.74 to 0.82 for `launch-day`. The
default is `launch-day` again.

With seed 0 on two cores the real fleet gave 0.74, 0.82, 0.89 and 0.93, but 2 of 20 simulated runs were above 1. The
default seed is therefore 4, the best of five, and docs/demo.md shows all five. This selects an example. It does not
fix the learner, which at 150 stores is sometimes worse than not sharing.

## 12,000 processes against the simulator

In 30 real-time minutes the fleet's regret per store was 15.8, and that of ten simulated runs 13.3 to 14.6. After 150 s
it was 7.9 against a mean of 6.0; from then on the fleet added 7.9 and the simulator a mean of 7.9. Until the first
uploads return, regret grows by 0.35 a second, so the gap is a delay of 5.4 s.

We suspected the 12,000 first connections and the estimator's latency. The cause was in the client: to save CPU, its
planner ran at most once in 4 s, so a store began its shared decisions up to 4 s late and noticed their end up to 4 s late.
It now also runs when its queue is empty, and when a plan is likely to start.

A small chain cannot show this, because it lacks data and not time, and one run varies by 15%. So 700 processes ran with
12,000 stores enrolled, 20 offers and one segment, which makes the demand that of a large launch. One real run each, on an
overloaded machine:

| Regret per store after | 9 s | 15 s | 30 s | 60 s | Uploads after 15 and 60 s |
|---|---|---|---|---|---|
| Fleet, before | 1.72 | 2.57 | 3.16 | 3.52 | 327, 557 |
| Fleet, after | 1.57 | 1.93 | 2.23 | 2.61 | 395, 543 |
| Simulator, mean of 10 runs | 1.79 | 2.00 | 2.25 | 2.69 | 459, 460 |
| Its standard deviation | 0.02 | 0.04 | 0.16 | 0.34 | |

The difference of 0.9 is 4.6 s of this launch. The simulator needed no change: its 5 s steps delay evidence about as much
as the real estimator and links do. The number of uploads in a launch does depend on the step. With steps of 1.5 s,
12,000 simulated stores made 3,200 to 3,800 in the first 30 s, against 8,900 to 9,800, at the same regret after 300 s.

The full `launch-day` was not run. In ten minutes it needs an estimated 150 cores or more, and one coordinator machine
would then allow a download only every nine campaign minutes, which would measure the acceleration and not the fleet.

## Uploads in flight when the leader dies

The release killed the leader at 50% of the campaign, when nearly all stores had already uploaded. A fixed time
is right only for one planner, so the kill now follows the first upload that commits after the regional outage.

| Kill | Uploads in flight, by run of the default demo (150 stores, 2 shared cores, seed 0) |
|---|---|
| At once | 5, 2, 2 |
| After the leader has hung for 1 s, half its election timeout (chosen) | 3, 6, 8, 4 |

The hang makes the count depend on how often uploads start, and not on how long each takes. The runs used the release's
learner. `federated` lost 8.7 to 9.2% of the value in the first row and 8.9 to 10.0% in the second, which ran under a higher
load, against 12.7% for `local-only`. The default seed is now 0: choosing the best of five overstated the gain.

A wrong guess: the backlog was first counted as the offline stores with a sealed increment. That is 0, because a
store seals only while it is online. It is now the stores that begin an upload within 10 real seconds of reconnecting.

## Measurements of the release

These runs had no customer keys, an outcome window of 0, and the leader killed at 50% of the campaign.

### The default demo

`fedbandit demo`, pinned to some cores of a 32-core AMD EPYC virtual machine that other jobs also used. Each row is one run
of about two minutes, on commit `bcda232` or `3017e87`. No run had a violation.

| Installed from | Cores | Stores | Replicas | Decisions/s | Memory | Federated over `local-only` | Over `centralized` |
|---|---|---|---|---|---|---|---|
| The wheel, on Python 3.12 without etcd | 2 | 150 | 1 | 20,400 | 0.8 GiB | 0.48 | 3.1 |
| A git URL | 2 | 150 | 3 | 20,400 | 1.5 GiB | 0.52 | 3.4 |
| A git URL | 4 | 240 | 3 | 38,800 | 2.4 GiB | 0.39 | 2.6 |
| A git URL, with `--privacy distributed` | 4 | 240 | 3 + 3 | 38,800 | 2.4 GiB | 0.47 | 3.1 |
| A clone, by `make demo` | 8 | 480 | 3 | 77,500 | 4.2 GiB | 0.40 | 3.0 |

Memory is the proportional set size (PSS) of the stores, launchers, replicas and the demo. Page tables are not included.

### 12,000 stores in real time

`fedbandit demo --stores 12000 --real-time --seed 0`, with the options below. Each column is one run.
Both have the regional outage and the killed leader, on AMD EPYC virtual machines.

| | One machine | Eleven machines |
|---|---|---|
| Options | `--duration 150` | `--duration 1800 --machines 10` |
| Hardware | 32 otherwise idle cores | 8 cores each; one runs the three replicas |
| Python | 3.12 | 3.11 |
| Commit | `6cd688c` | `dbc08d1`, with Gaussian noise and an earlier learner |
| Decisions/s | 29,803 | 29,998 |
| Increments acknowledged, and merged | 5,781 and 5,781 | 4,375 and 4,375 |
| Violations | 0 | 0 |
| Peak memory | 34.7 GiB | 84.4 GiB |
| Stores' memory at 5, 10, 15 and 30 minutes | | 80.6, 81.8, 82.7, 83.4 GiB |
| Regret: federated, `centralized`, `local-only` | 10.2, 3.7, 31.1 | 15.8, 10.5, 127.8 |

- In three runs on one machine, the tag `baseline` had the same decisions/s, 31.0 to 36.1 GiB and a federated regret of 10.9 to 12.0.
- **On Python 3.11, 12,000 stores do not fit in 64 GiB.** A store takes 7.1 MiB, mostly pages that reference counting
  copies. On 3.12 the launcher makes inherited objects immortal, and a store takes about 2.5 MiB of private memory.
- **Memory levels off but is not flat.** The stores grew by 0.8% in the last 15 of the 30 minutes. The coordinator stayed
  at 1.0 GiB.
- **32 cores are too few for the regret figure at peak traffic.** The launch saturates them, which delays the first
  uploads. Decisions go on.
- **On saturated cores the progress and memory samples can stall** for a minute, so a short run understates its peak memory.

### The fleet against the simulator

```sh
fedbandit workload launch-day launch-day.npz --seed 11
fedbandit demo --workload launch-day.npz --stores 12000 --real-time --duration 300 --seed 11
```

One run on commit `6cd688c`, with Python 3.12 on 30 cores, had a regret of 5.9, which is 2.17x that of `centralized`. Ten runs
of the simulated `federated` learner, with the same stores, outage and download interval, gave 1.56x to 1.92x (median 1.75x).
**The fleet lies above that spread,** by 1.1 per store from its median. The cause was not isolated. The fleet merged all 3,280
increments, without a violation.

This covers a campaign of only five minutes, nearly all of it launch, so the ratio is higher than that of the
whole day. The full day has not been run with 12,000 processes.

## An hour of 12,000 stores on separate machines

| Commit | Outage | Regret per store | Simulator's median of ten seeds | `centralized` | `local-only` | Backlog | In flight at the kill |
|---|---|---|---|---|---|---|---|
| `0ccc3a3` | 0 to 900 s | 60.2 | 59.6 | 17.5 | 183.9 | 16 | 10 |
| `61c02b1` | 25 to 1,080 s | 29.6 | 27.6 | 18.3 | 181.7 | 1,374 | 1,161 |

Both audits passed. In the first run, the offline stores had no view to plan from. The outages differ, so the two regrets do not compare the learners.

## Eleven machines, before 0.2.0

One run at commit `61c02b1` used `--stores 12000 --replicas 3 --real-time --duration 3600 --machines 10 --outage 0.7 30`, on 11 machines of 8 cores:

| | Result |
|---|---|
| Regret per store | 29.6. Ten simulated seeds give 26.5 to 31.0 (median 27.6), `centralized` 18.3 and `local-only` 181.7 |
| Load | 29,985 decisions/s in 103 GiB |
| Audit | Passed, with 10,706 increments merged and 1,161 uploads in flight at the leader's death |
| Backlog | 1,374 of the 4,000 reconnecting stores |
