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

At full density the launch was still late: in the last run an upload took 31 s.

## 12,000 stores on 32 cores

`python -m benchmarks.launch --stores 12000`, three runs of each row on a 32-core AMD EPYC virtual machine with Python 3.12. It ran nothing
else, but its host had other tenants. Campaigns last 50 s, or 60 s from the fifth row on, and the outage comes at 40 or 45 s.

| Commit | Time stolen by the host | Uploads after 40 s | An upload, median | Regret per store |
|---|---|---|---|---|
| `0309cd8` | None | 0 to 1,076 | | The demo failed |
| `b70609b`: one wake-up per step, commits every 10 s, the new learner | None | 3,374 to 4,539 | | The demo failed |
| `cde86b2`: `close` polls less often | 10% to 40% | 0 to 31 | 30 to 69 s | 14.0, as `local-only` |
| `6e6d502`: batch scheduling | 15% to 45% | 0 | 32 to 58 s | 14.0 |
| `2efda8c`: rare checkpoints, I/O priority, a later start, a cheaper refresh and lottery | None | 6,085 to 6,519 | 0.33 s | 5.8 to 6.6; simulated 5.1 to 5.5; alone 16.4 |
| The same with all files in memory (`TMPDIR=/dev/shm`), as a bound | None | 5,913 to 6,562 | 0.31 s | 6.2 to 6.4 |
| `cde86b2` again, alternating with the next row | None, none, up to 6% | 3,649; 4,192; 1,224 | 2.9; 2.6; 17 s | 7.4; 7.2; 14.6 |
| `7ce01a7`, which has the changes of `2efda8c` | None, up to 2%, 10% to 15% | 6,100; 6,391; 1,397 | 0.29; 1.3; 20 s | 6.4; 6.7; 12.9 |

| Cause | Evidence | Change |
|---|---|---|
| `close` polled every 2 ms. 12,000 stores that close together ask for six million wake-ups a second | All six runs ended with "has not saved in 60 s", on full cores | The interval grows with the wait, to 1 s |
| The shared disk. Each store made 9 fsyncs to open, and 3 for a checkpoint every 30 s. They opened 32 s before the start, so the first checkpoints met the first uploads | Cores idle in I/O wait for 10% to 30% of the time, no leader, and up to 6,000 new connections a second | One fsync every 30 s unless a view has made one, and a checkpoint every 5 minutes. The stores have the idle I/O class, and 5 ms each to open |
| A step woke three threads, and slept in up to three system calls | 1,547 context switches per store in 90 s | The step serves the due checkouts itself, and sleeps in one `select`: 1,009 |
| A commit in each slot | 0.7 of 2.0 ms/s outside the learner | [store-process-cost.md](store-process-cost.md) |
| The demo read every process three times to find the replicas' children | By inspection: it runs on the thread that injects the faults | It remembers each process's parent |
| The refresh took 10 ms with cold caches, and the lottery 0.8 ms every 4 s | 2.3 and 0.1 ms/s | The learner's and the demand's own changes: 4.3 ms per refresh |

The disk no longer matters on a quiet host, as the row in memory shows. There the last changes gain 0.7 per store, and the demo's
faults, which came 24 s late, are on time. **A contended host still makes the launch late:** I/O wait rises, and stores open thousands of
connections a second, which suggests that the replicas' fsyncs stall. That was not traced inside them. The two contended rows prove nothing about their own changes, and
batch scheduling has no measured gain. The last changes were measured together only.

The fleet's excess over the simulator is about 1.0 per store on a quiet host, or 3 s of the launch. It arises between 12 and 25 s, when 12,000 stores
apply their first useful view on full cores. The simulator has 11.8 after 900 s, so the full run should have about 12.8, which is
1.6 times 0.3.0's `centralized` (7.9). That run has not been made. A useful view arrives after 13 to 17 s, and after 12 s in
the simulator: the first run's length sets that time.

Open: memory rose from 44 to 52 GiB between `cde86b2` and `2efda8c`, cause unknown. In the 6 s after the leader's death the stores opened 120,000
connections, ten each.

## The first runs, simulated

Four seeds of the group `launch`, with downloads at least 9.4 s apart as in the demo. Regret over 0.3.0's `centralized`:

| Expected redemptions of a first run, and the first panel | 1.5 and 3,000 | 0.6 and 3,000 | 0.3 and 6,000 | 0.6 and 6,000 | 0.9 and 8,000 |
|---|---|---|---|---|---|
| | 1.87 | 1.77 | 1.68 | 1.60 | 1.58 |

A useful view after 10 s needs runs of at most 4 s, or 10 decisions. At ε = 1 their noise has six times the variance of their
outcomes, so it takes nearly every store, and each may upload only once in ten minutes. The shortest runs above already lose.

## Wrong guesses

- The launch was taken to be bound by CPU time alone. Four shared cores cannot show 12,000 stores on one disk, or their `close`.
- The stall meter's reads of `/proc` were suspected. They take 0.06 ms per second.
- Rarer refreshes alone did not end the saturation: the time went to the views, and to the polling of waiting threads.

## The first ten seconds, and the spread

[campaign-time.md](campaign-time.md) has the whole campaign. Here 12,000 stores ran for 34 s on 32 quiet cores, three times each in turn:

| Commit | Uploads after 7 s | Increments in the first model | Useful view, median store | 90% | Regret per store |
|---|---|---|---|---|---|
| `c9135744` | 145 to 160 | 314 to 459 | 19.4, 18.9, 18.4 s | 21 to 23 s | 6.52, 6.11, 6.49 |
| `1a76e157`: the first runs wait 1 s and not 5, and no model is published while its rows multiply | 987 to 989 | 1,052 to 1,388 | 10.4, 9.1, 10.3 s | 14 to 16 s | 5.88, 5.45, 5.62 |

The two changes were measured together, and the simulator has no publication policy. The slowest tenth were the busiest stores: they upload first,
and the view of their acknowledgement restarted the minimum download interval of 9.4 s. One without a new section no longer does.

Simulated with steps of 1 s, 20 seeds, regret over that of the start, each ± 0.025:

| Variant | After 120 s | Kept |
|---|---|---|
| A wait of 1 s | 0.95 | Yes. If outcomes take 3 s or 15 s, it gives 1.05 ± 0.04 and 1.01 ± 0.05 |
| Also a first panel of 8,400 | 0.90 | No: the gain is gone after 900 s, and it makes a tenth more uploads |
| Also runs that last 2.5 s, and so grow with a store's traffic | 0.88 | No: it needs a field in the model |
| The larger panel, and a run ends once the view no longer asks for its offer | 0.86 | No: with late outcomes, a weight falls because runs are pending |
| All of these, with shorter runs | 0.83 | No |

**Wrong guess: that the launch's excess arises in its first seconds.** Of 6.6 per store over 0.3.0's `centralized`, 0.9 arose in 30 s and 3.9 after 300 s, and
ε = 100 did not lower it. The chain put the spread between stores at 0.012 for a true 0.04, so stores kept the chain's best offer. There were two causes.

- With one run per store, only the sum of the level's variance and the spread shows. The level kept its prior of 0.08, for a true 0.04, and took it all. Now the sum is split by both priors.
- The allowance for faulty outliers discounted the upper tail of honest noise. In synthetic runs with 1.3, 3 and 6 expected redemptions, a spread of 0.04 came out as −0.06, 0.01 and 0.03.
  The discount now falls with the share of the noise. Applying that to the fit of the outliers too let faulty stores prove tails, and was undone.

| 12 seeds, 900 s, with the wait of 1 s and the larger panel | Neither | The split | The discount | Both | The spread held at its truth (8 seeds) |
|---|---|---|---|---|---|
| Regret, each ± 0.035 | 1 | 0.95 | 0.96 | 0.94 | 0.84 |

Before that last correction, both changes gave these ratios of mean regret: `launch` 0.87 (8 runs), five random chains 0.92, `retail` and `hard` 0.92 (4), and
**`standard` 1.04** (6), where `similar-stores` lost up to 13%. In synthetic runs with 1.5 expected redemptions, the worst of five values from 1% of the stores raises the spread to 0.17,
and before to 0.44. The search of `benchmarks.faulty_stores` was not repeated.

Runs of two offers, which would separate the level from the spread, lost 5% ± 2%: the busy stores are used up by then.

On eight unused seeds, `launch:20-27`, regret over 0.3.0's `centralized` is 1.32 ± 0.03 at `ce66bd6e`, and was 1.46 ± 0.06 at `7c431c2d`. That includes the learner's other changes between them.
