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
