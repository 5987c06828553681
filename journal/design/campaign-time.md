# Where the time goes in the campaign of 12,000 stores

## Question

`fedbandit demo --stores 12000 --real-time --duration 900` has never run to its end on this version. Which phases take longer
than the hardware and the statistics require, what do the stores wait for, and in which phases does the regret accrue? A shared
machine cannot answer that, since the run needs 32 idle cores and over 50 GiB. One such machine can.

## Method

`python -m benchmarks.campaign_time record DIRECTORY --stores 12000`, then `show DIRECTORY`. One virtual machine with 32 AMD EPYC cores,
64 GiB, one virtio disk and Python 3.12. Its host withheld up to 39% of the CPU time whenever all cores were busy. Each store records
its milestones, requests and thread times, and the benchmark samples the machine every second. Times are seconds since the campaign's start.

The limits assume 32 whole cores, the measured CPU time of each operation (opening 50 ms, a view 11 ms, closing 5 ms), the workload's
median round trip of 0.12 s, and its traffic: 1.8 checkouts a second in the median store, and over 4 in the busiest sixth.

## The first attempt ran out of memory

At `cd5bb1f3` a store had 4.4 MiB of private pages and 0.55 MiB in the kernel. After 100 s, 1.4 GiB were left, the machine thrashed, and we
stopped it. [store-process-cost.md](store-process-cost.md) has the changes that made it fit.

## The first whole run, at `a02e58e9`

| Phase | Stores | Limit, and how it is counted | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Cluster and forks | 12,000 | 5 s: one launcher's 1,000 forks | | | 22 s in all | |
| State opened | 12,000 | 19 s for this and the next row: 12,000 × 50 ms | −50 | −40 | −37 | Opened at −62 s, all at once |
| First view | 12,000 | Before the start | 25 | 273 | 280 | The disk, and then the regional outage |
| First shared decision, first panel | 897 of 6,000 | 2.8 s: five checkouts | 3.4 | 7.7 | 9.3 | Little traffic. The others had no view |
| First seal, the same stores | 897 | 11.7 s: 16 more checkouts | 20 | 116 | 279 | A store seals only while it is online |
| First upload, the same stores | 897 | The seal and 0.5 s: four round trips | 114 | 278 | 304 | The log stalled until 109 s |
| Fit | | 0.1 s of one core | | | 1 s after the first upload | |
| Useful view, from 1,000 increments | 12,000 | 6 s for the busiest sixth's uploads, and 4 s for 12,000 views | 123 | 275 | 280 | The regional outage |
| View after the outage's end | 4,000 | 1.9 s: 4,000 views and handshakes | +0.9 | +4.2 | +7.9 | Full cores, and the leader's death |
| Uploads in flight at the kill | 897 | 1 s: the rest of the election timeout | +1.5 | +3.7 | +28.5 | Backoff |
| Closed | 12,000 | 902 s | 928 | 931 | 932 | The disk: 44% I/O wait |
| Histories, audit and report | | 2 s | | | 955 | The disk |

| Request, in ms | Typical | Slowest 1% |
|---|---|---|
| Decision | 0.021 | 0.14 |
| Reservation, without the simulated link. 80% of the attempts failed | 53 | 3,500 |
| Upload, likewise. 3% failed | 31 | 2,500 |
| Download that is not held. 82% failed | 70 | 3,700 |

| A store's ms | Before the start, in all | Per second until 30 s | Per second later |
|---|---|---|---|
| Computing, apart from the next row | 81 | 0.79 | 1.04 |
| Sending and receiving, CPU time | 18 | 0.78 | 0.11 |
| Waiting for the disk | **28,000** | **375** | 22 |
| Waiting for a replica | 720 | **491** | 16 |
| Waiting for a core, which overlaps with the last two rows | 3,200 | 182 | 11 |

| Regret per store | 0 to 10 s | To 30 s | To 120 s | To 300 s | To 900 s | All |
|---|---|---|---|---|---|---|
| The fleet | 3.2 | 5.9 | 19.9 | 9.0 | 3.1 | 41.1 |
| Simulated | 3.2 | 1.0 | 0.9 | 1.8 | 4.6 | 11.5 |
| `centralized` of 0.3.0 | 1.4 | 0.5 | 0.9 | 1.7 | 3.4 | 7.95 |

The audit passed, with 27,002,304 decisions in 48.9 GiB. The stores mostly waited, and for one disk. Each makes 9 fsyncs to open, the
disk completed about 3,000 writes a second, and etcd's writes queued among them. All three members were restarted for making no progress,
and two took 45 s to die. Meanwhile the stores opened 2,400 connections a second.

## The second whole run, at `bfe89630`

The stores now open in turn and without fsync, and [launch-on-real-stores.md](launch-on-real-stores.md) has the launch's four changes. It is one run, and its host withheld
at most 1% of the CPU time, so the two tables also differ by the host. The demo took 1,018 s, against a limit of 928 s: the campaign and the limits of the first two and last two rows.

| Phase | Stores | Limit | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Cluster and forks | 12,000 | 5 s | | | 21 s in all | |
| State opened, and first view | 12,000 | 19 s | −39 | −21 | −16 | Their turn. The cores were half idle, as slack for a slow host |
| First shared decision, first panel | 5,295 | 2.8 | 3.6 | 6.9 | 9.4 | Little traffic: 1.05 checkouts/s. Later starts do not count as this panel |
| First seal, the same stores | 5,295 | 11.7 | 13.6 | 24.1 | 273 | 0.8 checkouts/s, and after 45 s the regional outage |
| First upload, the same stores | 5,295 | The seal and 0.5 s | 14.3 | 24.5 | 275 | The same |
| Fit and publication of 1,295 increments | | 6.1 | | | 7.8 | One run a second, until the rows stopped multiplying |
| Useful view | 12,000 | 8 for half, 10 for all | **10.2** | 13.0 | 20.3 | Full cores. The last 11% had just downloaded, and waited for the minimum interval of 9.4 s |
| View after the outage's end | 4,000 | 1.9 s | +0.8 | +1.2 | +3.8 | The leader's death |
| Uploads in flight at the kill | 242 | 1 s | +1.0 | +1.6 | +30.5 | Four backed off for a sixteenth of their earlier outage. That is fixed |
| Closed | 12,000 | 902 | 919 | 921 | 922 | The largest stores, with 37% I/O wait |
| Histories, audit and report | | 2 s | | | 935 | Not traced |

| Request, in ms | Typical | Slowest 1% | Typical, first 30 s | Slowest 1%, first 30 s |
|---|---|---|---|---|
| Decision, over the whole run | 0.021 | 0.14 | | |
| Reservation, without the simulated link. 0.7% failed | 24 | 1,100 | 27 | 670 |
| Upload, likewise. 0.05% failed | 22 | 450 | 25 | 1,200 |
| Download that is not held. 0.6% failed | 23 | 1,000 | 93 | 2,100 |
| Both steps of an upload with the link, over the whole run | 320 | 2,900 | | |

| A store's ms | Before the start, in all | Per second until 30 s | Per second later |
|---|---|---|---|
| Computing, apart from the next row | 73 | 1.82 | 1.09 |
| Sending and receiving, CPU time | 8 | 0.12 | 0.05 |
| In SQLite, with its waits for a core | 5 | 12 | 0.1 |
| Waiting for a replica | 74 | 16 | 1.0 |
| Waiting for a core, which overlaps with the last two rows | 390 | **283** | 4 |

The machine was 94% busy from 10 to 15 s, and 40% busy after 300 s. The three replicas with etcd and the estimator took at most 1.9 cores, and the launchers 0.4.

| Regret per store | 0 to 10 s | To 30 s | To 120 s | To 300 s | To 900 s | All |
|---|---|---|---|---|---|---|
| The fleet | 3.25 | 2.4 | 1.4 | 1.5 | 2.8 | **11.3** |
| `centralized` of 0.3.0 | 1.4 | 0.5 | 0.9 | 1.7 | 3.4 | 7.95 |
| Today's `centralized` | 0.3 | 0.25 | 0.9 | 1.4 | 2.9 | 5.8 |

That is 1.43 times 0.3.0's `centralized`, and 1.95 times today's. The audit passed, with 27,002,304 decisions in 49.3 GiB, or 56.3 GiB with the kernel's.

## Options for the shared disk

| Option | Verdict |
|---|---|
| The idle I/O class for the stores | What the first run had. It does not shorten the wait for one of the disk's 256 request slots, which we suspect but did not trace |
| The stores' files in `/dev/shm` | The same client code, but 5 GiB that cannot be reclaimed, and containers have 64 MiB there. Not built |
| The replicas' files in `/dev/shm` | It would hide the cost of their fsyncs. Not built |
| The stores skip fsync | Chosen. A real store has its own disk, a step's padding of 50 ms covers its fsyncs, and the demo cuts no power. The replicas still sync |

Wrong guess: that the stolen time came from the first touch of the virtual machine's memory. It went on after the memory had stopped growing.

## What stands in the way

- **The first 30 s hold half of the regret, and over 90% of the excess over today's `centralized`.** At ε = 1, it takes about 1,000 increments of 16 decisions to rank 60 offers, and the stores' traffic supplies them
  after 6 s. Until then every checkout is a guess, which costs 2 per store.
- **A view costs a store about 10 ms:** 5.2 for the refresh, 1.3 for the request, 1.2 for the commit, 1.0 to decode and 0.8 to apply it. Steps and checkouts keep 40% of the cores busy,
  so 12,000 views take 5 s, during which uploads nearly stop, and the demo must space downloads by 9.4 s. The refresh is many small NumPy calls on cold caches, and has no hot spot.
  Real stores do not share their cores.
- **Memory.** 7 GiB of the 64 are left. 0.5 MiB more per store would use them up.
- **The spread between stores** is known only roughly from single runs. With its true value, the simulated regret was about a tenth lower.
- **A host that withholds a third of the CPU time** was not measured again after the changes.

## The run on the final code, at `dc110b1c`

Another virtual machine, with 32 AMD EPYC cores and 125 GiB. Its host withheld 15% to 28% of the CPU time in the first two minutes, in which no core was idle.
The learner and the host both differ from the run at `bfe89630`, so one run of each does not show which caused the difference.

| | `bfe89630` | `dc110b1c` |
|---|---|---|
| Regret per store; `centralized` has 5.8, and that of 0.3.0 7.95 | 11.3 | 13.5 |
| Useful view in 50% and 90% of the stores, s | 10.2, 13.0 | 12.5, 18.0 |
| CPU ms per store and second | 1.2 | 1.27 |
| Increments | 9,561 | 8,729 |

Regret was 3.3 after 10 s, 6.5 after 30 s, 8.5 after 120 s and 9.9 after 300 s. `centralized` had 0.3, 0.5, 1.5 and 2.9, so 6.0 of the gap of 7.7 arose in the first 30 s.
In those, a store's threads waited for a core for 905 ms per second. The stores that had no useful view when their link failed at 45 s got it at 275 s.
The slowest of 27 million decisions took 15.4 s of wall time. We did not isolate why; the stores run at a lowered priority on full cores.
