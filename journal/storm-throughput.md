# Storm throughput

All figures are from `python -m benchmarks.storm` with 4,000 stores in a second on 3 x 4 vCPUs, unless stated. "Rate" is
exchanges per core-second. They are single runs on a virtual machine whose host sometimes stole time, so differences under
10% are noise; CPU seconds by process are steadier than the rate.

The first version had a rate of 510 (499-521) and a p99 of 105 ms (75-167); at 12,000 stores, 821 (761-823) and 1.16 s
(0.87-1.17). The final figures are in `docs/performance.md`.

## Rounds

The guess was that the state machine, applied on three replicas, would dominate. In fact rounds did: each costs several
milliseconds in gRPC and etcd whatever its size. Two workers:

| Round interval | Core, s | etcd, s | Rate | p99, ms |
|---|---|---|---|---|
| 10 ms | 1.34 | 1.18 | 634 | 68 |
| 20 ms | 1.09 | 0.78 | 732 | 97 |
| **20 ms, aligned to the wall clock** | 1.03 | 0.67 | 753 | 88 |
| 26 ms, aligned | 0.99 | 0.63 | 766 | 107 |

Alignment lets workers hand over just before a round, and lets the replicas' proposals share wake-ups. An exchange with a
duplicate takes three rounds, so 20 ms is the most that a p99 of 100 ms allows. On the later ingress with three workers,
`python -m experiments.storm_variants --round-interval S` gave 546 and 72 ms at 5 ms, 706 and 62 ms at 10 ms, and 1,048 and
141 ms at 40 ms. `GOMAXPROCS=2` took etcd from 0.81 s to 0.67 s. With 1 it was 0.57 s, rejected because one blocking page
fault would then stop the heartbeats.

## Ingress

At low utilization an empty granian handler spent its time on thread wake-ups:

| Empty handler, on granian's asyncio server | Rate |
|---|---|
| 1, 2 and 4 workers | 1,253, 1,034 and 916 |
| 2 workers, `SCHED_BATCH` | 1,205 |
| 2 workers, each pinned to a core | 1,218 |
| 2 workers, the event loop sleeping 2 ms between iterations | 1,547 |

The last row pointed to the fix. granian's callbacks now read each request on granian's thread, and the event loop takes
them in batches, with no task or future per request. Worker CPU fell from 3.56 s to 2.73 s, and `SCHED_BATCH` took it to
2.54 s. The price is a private granian constructor, so its minor version is pinned. It also made the 70% target harder:
the empty handler uses the same server, and rose from 1,034 to 1,700.

Rejected:

- Pinning gained 2% after batching, and hurts when replicas share a machine.
- A single-threaded worker on Python's `ssl`. OpenSSL 3.0's server handshake alone took 430 µs in memory, against 590 µs for
  granian's whole exchange. It was not built.
- Two workers instead of three have a higher rate at 4,000 stores (954 against 789, the latter in a noisy run), but a p99 of
  0.79 s against 0.52 s at 12,000.

A higher garbage collection threshold gained nothing at 4,000 stores. At 90,000, the rate was 755 against 545, in runs with
different steal time.

## A state machine in each worker

`python -m experiments.storm_variants --state-per-worker` removes the hop to the core. Alternating with the product, three
runs each: a rate of 468 (457-499) against 802 (799-816), and a p99 of 98 ms (97-114) against 88 ms (84-89). Twelve
processes apply every command instead of three, and nine propose instead of three.

## Overload

90,000 stores in a second; goodput at 12,000 stores was 8,000 to 9,200 a second.

| Variant | Goodput per second |
|---|---|
| Fixed backlog of 4,096 | 5,843 |
| Fixed backlog of 512, and of 128 | 5,912 and 5,817 |
| Backlog 0 above 600 connections and 50% CPU | 4,740 |
| **Backlog 2 above 900 connections and 30% CPU** | 8,544 |

The first wrong guess was the listen backlog: an early run showed a gain from a short one, but the generator had run out of
source ports. The second was a slow core; rounds above 0.4 s were rare. granian accepts without limit, and then finishes
handshakes for stores that have timed out. Shortening the queue only while the worker is busy and holds many connections
makes the kernel drop the excess for free. The threshold of 50% probably failed because a saturated worker that shares its
cores often gets less, and reopened the queue; the three parameters were changed together.

## Election timeout

p99 with the leader killed (`--election-timeout S --kill-leader`): 0.49 s at 0.25 s, 0.64-1.03 s at the default 0.5 s, and
1.50 s at 1 s. With `strace` delaying every fsync by 0.8 s and three writers, the defaults of that time (0.5 s, and a request
timeout of 2 s) completed no exchange in 30 s. An election timeout of 2 s completed 2, and 8 with a request timeout of 8 s.
The demo, whose replicas share a disk with thousands of stores, therefore uses 2 s, and `init` scales the request timeout
with the election timeout.

## Distributed privacy

The first distributed storms failed their audit with spoiled cohorts. The generator gave masked increments the noise of
local privacy, which summed over a large cohort exceeds the plausibility margin. It now adds a store's share. This mode has
not been profiled.

## What is left

The core spends 67 µs an exchange on each replica, about 40% in the state machine and 25% in gRPC. Reaching 70% of the empty
handler at 4,000 stores needs roughly half of the present overhead: a compiled state machine, or a single proposer.
