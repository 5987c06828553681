# Where a storm's requests wait

On separate machines, each of an exchange's two requests took 0.13 s beyond its round trip ([storm-time.md](storm-time.md)). The gateway's batch, the link,
the core's round and the commit had never been timed apart. [hard-case.md](hard-case.md) has the runs with the real flyer, and those on separate machines.

## Two instruments

`benchmarks.storm.tracing` wraps the methods at each boundary, in any benchmark or server, and records durations. Their means add up, so it needs no common clock.

`benchmarks.storm.link_limit` has three real replicas and 64 real links, whose generators batch like gateways' workers but have no HTTPS. One machine then offers the full
40,000 exchanges a second. It adds 80 ms to each request, and no handshakes, which take 0.16 s more. `core_limit` had hidden the problem: its six generators send large blocks
just in time, and its leader takes 15 µs an exchange. Behind links it took 18 to 22, and 29 on the separate machines.

**The limit of the p99 is 0.41 to 0.49 s, not 0.33.** A tenth of the requests are sent twice, so 19% of the stores have three requests and 1% have four.
Each millisecond of a request thus counts three to four times in the p99.

Before these changes, the release was no slower than 0.4.0: 988 and 898 exchanges per core-second against 961 and 843, alternating on seven cores.

## Where the time goes

e261c453 alternated three times with a copy that lacks the changes below, on an idle 32-core machine. Each run had two storms and then a power loss, and its totals were exact.

| `link_limit`: 40,000 in a second | Before | After | Limit |
|---|---|---|---|
| p50 of six storms, s | 0.26-0.31 | 0.25-0.28, once 0.33 | 0.17 |
| p99, s | 0.47, 0.49, 0.53, 0.56, 0.57, 0.60 | 0.44, 0.46, 0.47, 0.48, **0.57, 0.62** | 0.26-0.34 |
| p99 with the leader's power loss, s | 1.21, 1.23, 1.30 | 1.00, 1.09, 1.12 | 0.35 more |
| Links that moved without a fault | 0 | 0 | |
| The leader's core, µs | 17-26 | 21-25 | |

| Mean of a request in each run, ms | Before | After |
|---|---|---|
| The gateway's batch, computed | 10 | 10 |
| The link, both ways | 11.3, 8.9, 9.3 | 5.0, 8.8, 5.0 |
| The replica's worker | 11.6, 8.3, 9.0 | 6.8, 11.8, 7.1 |
| Waiting for the round | 12.0, 12.3, 12.9 | 7.5, 13.8, 7.8 |
| The commit, with checking and applying | 21.3, 16.5, 18.7 | 14.6, 24.7, 15.9 |
| The answer | 1.6, 1.3, 1.3 | 1.2, 1.6, 1.2 |
| All, behind the gateway | 58, 47, 51 | 35, **61**, 37 |

One run of three was slower than every run before, for an unknown reason. So the gain with a power loss is certain, and the other one only likely.
With the handshakes, the p99 would be 0.60 to 0.78 s, and 1.16 to 1.28 s with a power loss, if the gateways added nothing.

`benchmarks.storm --stores 40000 --offers 600 --cores 5` is bound by CPU time, and did not change: 1,012, 1,086 and 1,250 exchanges per core-second before, and 1,055, 1,187 and 1,118 after.
That is 49% to 52% of the empty handler. A worker took 647 to 742 µs against the handler's 439 to 467, with the hedges of an overload. The cores took 101 to 123, etcd 32 to 40 and the estimator 50 to 60.

The first traced storm on separate machines had a p99 of 1.04 s, against 1.18 s for 0.4.0. A request spent 7 ms in a gateway's read and 7 in its batch. On the leader it took 9 ms in the worker,
14 until the round, 26 in the commit and 4 in the answer. On a follower the first three took 19, 34 and **64**. With a power loss, the p99 was 1.70 s against 1.55 s.

## The options

One run each on an idle 32-core machine, after the change to the settings' copy. All workers' batches were aligned to the clock. The left half is `link_limit`, with three storms.
The right half is 12,000 real exchanges a second through three gateways, on 18 cores and without a round trip.

| Batch, round, ms | Frames share a block | p99, s | A request behind its gateway, ms | Cores and etcd, µs | p50 and p99, ms | Exchanges per core-second |
|---|---|---|---|---|---|---|
| 20, 20 (before) | No | 0.53, 0.59, 0.54 | 55 | 71-79 | 110, 204 | 1,103 |
| 20, 20, sent 9 ms before the round instead of 3 | No | 0.46, 0.46, 0.59 | 43 | 62-67 | 103, 202 | 1,028 |
| 10, 10 | No | 0.44, 0.54, 0.61 | 59 | 85-88 | 73, 143 | 878 |
| 5, 5 | No | 0.57, 0.79, 0.68 | 97 | 92-103 | 68, 128 | 815 |
| 10, 10 | For 5 ms | 0.41, 0.42, 0.47 | 36 | 73-79 | 72, 136 | 934 |
| 5, 10 | For 5 ms | 0.41, 0.40, 0.46 | 33 | 75-77 | 73, 144 | 832 |

**The wrong guess was that shorter intervals remove the waiting.** By themselves they made the large storm slower, because each small frame became its own block or single requests.
At a lower rate they save 40 ms of the median and cost 15% to 26% of the throughput. On three saturated cores they doubled the latency. So only what is cheap was kept:

| Change | Why it is cheap |
|---|---|
| A replica's worker sends at most one block in 5 ms. Relayed requests that are too few for a block wait until 2 ms before the round | The core gets fewer blocks |
| Rounds take 10 ms while the log grows by 5 MB a second | That is 22,000 exchanges a second, which share each round's cost. All replicas see the same rate, and so still share their writes |
| Each gateway's worker has its own phase, and keeps the batch of 20 ms | An earlier common phase gains nearly as much, but only if the path and the clocks' skew stay below 9 ms. The cost is a wake-up of the replica's worker for each frame |
| Bodies are read 4 ms before the batch instead of 2 | Fewer reads miss it. Their mean fell from 2.4 to 1.1 ms |

## Each change by itself

`link_limit` at 15,000 a second with 32 links, on seven cores of a busy machine, three runs in turn. The short rounds are off at that rate. The table above is their only separate measurement.

| Change | Figure | Without | With |
|---|---|---|---|
| Shared blocks and separate phases | p50 of six storms, s | 0.243-0.258 | 0.238-0.247, and 0.266 and 0.299 |
| | The replicas' workers, µs | 98-112 | 111-130 |
| | p99 with a power loss, s | 0.85, 0.87, 0.89 | 0.93, 0.95, 1.03 |
| The settings' copy waits for the end of a burst of first contacts | The longest stall of each core in a profile, ms | 42, 194, 199 | 20 to 33, in a round |
| | p99 of the first storm, s | 0.41, 0.43, 0.45 | 0.39, 0.42, 0.44 |
| A link moves when its replica is unreachable | p99 with a power loss, s | 1.08, 1.08, 1.12 | 0.93, 0.95, 1.03 |
| Admission is updated ten times a second while no limit is near | Its share of an exchange in a gateway, µs, one run each | 22 | 4 |

So the first change gains nothing at this rate, and costs a little where the replicas' workers lack a CPU. The second one's stall depends on page faults, and did not show in the p99.

## The leader's loss

The election takes about 0.35 s. It stays as it is: a shorter probe timeout would save 0.1 s, and hosts pause machines for that long. The links to the lost replica waited 0.6 s.

| When a link moves | Result |
|---|---|
| After 0.3 s without a grant | Not built. A grant needs the core, which stalls for that long in an overload |
| After 0.2 to 0.3 s without any byte, if another replica grants first | The replica's worker answers pings without its core. But in a threefold overload, 5 of 128 links left workers that only waited for a CPU |
| **After 0.2 to 0.3 s in which the replica's kernel has not acknowledged sent data, if another replica grants first** | No such move in that overload. A stopped process, or a replica behind a TCP proxy, still takes 0.6 s |

The old rule of 0.6 s moved 9 links in that overload when a fault run and tests shared its cores. A congested link does not move early, because it would lose its backlog.
`--fault freeze-leader` shows no gain, since a stopped process's kernel acknowledges. `link_limit --fault power-loss` also drops the links' packets.

## What stands in the way

| Missed | Measurement |
|---|---|
| 80% of the empty handler | It allows 110 µs beyond the handler's 445. The cores, etcd and the estimator alone take more, so the target is missed even if parsing and replies cost nothing. Even a round of 50 requests costs the core that answers them about 2.8 ms: 0.7 ms each to check, to apply, to answer, and in gRPC's receiving side |
| The worker's part of that | `perf` gives granian and the kernel 70% of a worker, and Python 26% in the event loop and 5% in callbacks. That profile is flat. With warm caches, an upload takes 17 µs to parse (6.9 to decode, mostly for the IDs' pattern, and 6.2 for the checksum), 6.3 to pack and 4.1 for its witness. Rewriting those three would save about 10 µs of 700, which no benchmark here resolves |
| A p99 of 0.66 s on separate machines | The followers' commit of 64 ms, which one machine does not show. It was not explained. Candidates are a follower's own disk, for which its etcd waits before it applies, and records above 200 kB, which are not shared |
| 1.3 s with a power loss there | One run showed no gain. On one machine the median store then takes 0.62 to 0.68 s, against 0.25 s without a fault: two replicas must work off the election's backlog while the storm goes on |
| A gateway that lacks CPU time | granian prefers handshakes to admitted requests, and each request passes that thread three times ([queue-heartbeats.md](queue-heartbeats.md)). At the lag of 30 to 100 ms that admission control permits, three requests take 0.3 to 0.9 s more. Only more gateways or another HTTPS server remove that |

## Against 0.4.0, on the final code

`benchmarks.storm --stores 40000 --enrolled 120000 --offers 600 --cores 5`, with the same generator, alternately on one idle machine. The first run had the most withheld CPU time.

| | ca9d3096 | 08d57597 |
|---|---|---|
| Exchanges per core-second | 986, 1,351, 1,371 | 1,403, 1,459, 1,387 |
| p99, s | 2.92, 1.69, 1.63 | 1.68, 1.63, 1.63 |

So the 1,055 to 1,187 above came from a slower host, and are no regression. The empty handler did not run here; against its 2,142 to 2,278, the share would be about 63%.
