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

## Wake-ups

The next profile counted context switches for each thread, from `/proc/PID/task/*/schedstat`. An exchange caused six in the
worker, two in etcd and one in the core, and on these virtual machines a switch from idle costs tens of microseconds. Almost
every gain below removes wake-ups, not instructions.

CPU µs for one exchange at 4,000 stores, as medians of three runs on the idle machine. Each row adds one change to the row
above. Followers were still writing separately in some of these runs (see below), which adds noise to core and etcd.

| Change | Worker | Core | etcd | Rate | Empty handler |
|---|---|---|---|---|---|
| Shared writes and grpclib | 699 | 240 | 118 | 945 | 1,613 |
| granian's callback thread sleeps between batches, and one batch a round instead of two | 600 | 230 | 108 | 1,053 | 1,940 |
| 1 ms of timer slack for etcd | 599 | 228 | 87 | 1,085 | |
| etcd commits its database every 1 s instead of 0.1 s | 583 | 224 | 75 | 1,123 | |

These were measured only on a busy machine, in single runs:

| Change | Before | After |
|---|---|---|
| Shared writes: 60 etcd writes in a storm instead of 150 | etcd 164 µs, core 272 | etcd 127-137, core 248-286 |
| grpclib instead of grpcio, whose two extra threads woke for each message | core 231-250 µs | 203-212 |
| Timers only while there is work: status polls, admission control, the supervisor | idle cores 80 ms/s, workers 88 | 44 and 0 |
| Sampling descriptors with `poll` instead of listing `/proc/self/fd` | 5% of an overloaded worker in `getdents` alone | not visible |

**Shared writes** are the single proposer that the first profile suggested, as an optional path: records keep their
proposer's name and compare-and-set, so a lost, late or repeated one needs no new reasoning. The first version often made 90 or
120 writes instead of 60. The guess was scheduling jitter beyond the 4 ms wait. In fact a follower learned the leader's name
from a report that it refreshed every 5 s, and the storm started sooner.

**The callback thread.** granian hands each request from its I/O thread to a Python thread and back twice. Sleeping in
the callback lets the requests queue without a wake-up: 0.7 switches an exchange instead of 2.8. It sleeps only after an idle
gap, so a backlog is never throttled. The empty handler gained as much, which again moved the 70% target away.

Tried without a gain, or rejected:

| Attempt | Result |
|---|---|
| `TCP_DEFER_ACCEPT` | Rate 1,033 against 1,085 |
| `SCHED_BATCH` for etcd | No change in its switches |
| `GOMAXPROCS=1` | etcd 61-76 µs against 87-109. Still rejected for the heartbeats |
| Rounds of 22.5 and 25 ms | 25 ms: rate 1,154 against 1,033, but p99 102 ms. 22.5 ms: within the noise, p99 96 ms |
| Two workers instead of three | Rate 1,141 against 1,044, but p99 at 12,000 stores 0.39-0.61 s |
| Merging an increment's rows with `map` and `join` instead of a loop | 7.3 against 7.6 µs. With 4.5 rows, the set-up costs what the loop did |

## Overload, when the core is the bottleneck

With cheaper workers and a generator that could offer 150,000 stores, the short accept queue stopped working: it
overflows only while granian lags, and now the core lagged. Workers forwarded until their queues of 4,096 were full. They
now attach a socket filter that drops SYNs while 2,400 requests wait for the core. The backlog fell from 4,096 to 1,024
in the same change.

| 150,000 stores in a second | Goodput per second | `overloaded` refusals, each after a handshake |
|---|---|---|
| Accept queue only | 13,595 (8,664-13,764) | 11,000-26,000 |
| The same with limits of 500 connections and a backlog of 256 | 13,221 (11,809-14,428) | 7,000-17,000 |
| **With the filter** | 12,808 (12,601-13,152) | 56-1,400 |

The rows are from two series, and the 8,664 from a run in which the host stole 70 s. The filter does not raise the median.
It was kept because it wastes fewer handshakes; with admission checks only in batches, three more runs had 0 to 7,800
refusals. The filter cannot replace the short queue:
many open connections on slow links are no overload, and dropping their SYNs would cost each store a second.

## Distributed privacy

The first distributed storms failed their audit with spoiled cohorts. The generator gave masked increments the noise of
local privacy, which summed over a large cohort exceeds the plausibility margin. It now adds a store's share.

The guess was that HPKE would dominate. It takes 85 µs of an exchange. The rest of the difference to local privacy was
waiting: a few stores wait 7 s for a cohort's deadline, and the idle CPU time of six replicas counts until then.

| Change (busy machine, single runs) | Rate |
|---|---|
| Start | 329 |
| No idle timers; the leader scans the pending increments only after a change, in linear time; one timer for all held uploads | 392-474 |
| An upload is held for 2 s instead of 0.6 s, so most stores need no second request and no quorum read | 499-509 |

### 12,000 stores

That storm kept only 37% of local privacy's rate. The estimator asks for cohorts of one store here, with 4.5 offers each, which
is the worst case. `py-spy` on all six cores and a timeline of the batches found, in CPU µs for one exchange:

| Cost | µs | Cause |
|---|---|---|
| OpenDP | 2 x 180 | Two draws for each of nine values, on each server |
| Idle time | about 45 for each second that the storm lasts | Heartbeats, ticks and polls of six replicas, for 10 to 15 s |
| Repeated requests and handshakes | 200-300 | A worker counted held uploads as load. A replica therefore held only 1,600, and 900 open connections shortened the accept queue, so 800 to 1,800 stores timed out |
| HPKE | 60 | X25519 is 36 of the 49 µs that it takes alone |
| Building, summing and unmasking batches | 75 | |
| Applying cohorts | 17 on each coordinator replica | About what a local merge costs |
| The aggregator's followers | Under 10 beyond their idle time | They repeat no cryptography: they append the reply and the seed hashes |

The guesses had been per-cohort Python and repeated work on the aggregator's replicas. Both were small. The floor is local
privacy's 780 µs, plus 19 draws of 7 µs and one HPKE opening: about 960 µs, or 81% of the local rate.

Single runs on a busy machine, where local privacy had 1,249 to 1,279. Each row adds to the row above.

| Change | Rate | p50, s | p99, s |
|---|---|---|---|
| Start | 465 | 5.8 | 9.6 |
| Held uploads are no load, up to 6,000; one draw for each value; one unmasking for each batch | 573-602 | 6.0-6.4 | 6.8-7.0 |
| Each server draws the next block while it waits for the other | 673 | 1.8 | 6.0 |
| A hold of 4 s instead of 2 s | 832 | 1.6 | 2.6 |

Of the second row's changes, the first took the workers from 750-850 µs to 625-655, and the second took the threads beside
the two busy event loops from 250 and 265 µs to 150 and 175. The median did not move, because batches are serial and each
server still waited 170 ms a batch for its draws. The last row removes a cliff: an upload that missed its hold by 0.3 s was told
to wait 3.5 s more. Its price is that a masked upload notices a frozen replica after 5 s instead of 3 s.

On the idle machine, commits `9405abe` and `971eadb` in turn, as median and range of three runs:

| Stores | Rate before | Rate after | p99 before, s | p99 after, s |
|---|---|---|---|---|
| 4,000 | 580 (406-589) | 754 (729-759) | 1.7 (1.4-5.8) | 0.55 (0.47-0.55) |
| 12,000 | 527 (460-545) | 783 (740-807) | 9.6 (9.4-10.2) | 2.2 (2.1-2.4) |

A store keeps the difference of two draws, because a seal must take a fixed number of them.

A full batch now takes 0.45 s: 40 ms to close, 80 to build, 215 at the aggregator, of which 125 open envelopes, and 120 to merge.
Not built:

| Idea | Why not |
|---|---|
| Opening envelopes in several threads | `cryptography` holds the GIL: three threads took three times as long |
| Building the next batch while one is in flight | It would save 120 ms a batch and 2% of the CPU time, but needs a speculative memo chain |
| A stock of draws for a whole storm | It would only move the CPU time out of the measurement. The present stock, of at most two blocks, moves up to 25 µs at 12,000 stores and 70 µs at 4,000 |
| A vectorized sampler of our own | It could save 130 µs, but the noise would no longer be OpenDP's |

## Separate machines

Eight cores gave no more than four, again. This time the replicas were watched: workers used 2.5 of their 7 cores and the
core 0.75 of its one, but the single thread that tunnels each machine's network was at 99%. The empty handler on the same
machines stopped at the same 11,700 a second. The earlier runs whose totals went unchecked had a fixed time slot for the
check; it now waits for the last store.

## What is left

On commit `02b5dfb`, the `baseline` tag has a lower p99 at 12,000 stores than the product (162 against 237 ms), although it uses 11% more CPU
time. The earlier series showed no difference (345 against 347 ms).

The likely cause is the callback thread's sleep, which `baseline` lacks. A body's read starts only 2 ms before the batch, and runs on the
thread that also does the handshakes. A read that takes longer misses the round. An exchange has 2.2 requests, so one missed round each is
44 ms, and the medians differ by 43 ms. Counters in the workers, with one replica on a saturated machine, three runs each:

| Stores per second at the replica | Reads start before the batch | Reads that span a sleep | Reads that miss their batch |
|---|---|---|---|
| 1,333, as in a storm of 4,000 | 2 ms | 4%, 10%, 33% | 13%, 19%, 64% |
| 4,000, as in a storm of 12,000 | 2 ms | 43%, 49%, 49% | 67%, 67%, 73% |
| 4,000 | 8 ms | 18%, 24%, 35% | 23%, 41%, 55% |
| 4,000 | No sleep | 0% | 16%, 43%, 58% |

That machine's latencies varied fivefold between equal runs, so we repeated it on an idle one, three times in turn: the p99 was 258, 239 and 228 ms with the sleep, and 192, 230 and 198 ms without it, at 5% fewer exchanges per core-second. The sleep stays: it saves
CPU time, whose target is missed, and the p99 target at 12,000 is met. `python -m experiments.storm_variants --read-duration 0.02` runs without it.

The ratio to `postgres` at 4,000 stores was 2.9 to 3.4 in different series, so that target had no margin. The last profile found
one avoidable cost: the supervisors' polls used the host's default TLS group, P-384. With P-256, their handshakes take 19 ms of a
storm instead of 78, which is 15 µs an exchange. On the idle machine the rate at 4,000 stores went from 1,048 (973-1,086) to
1,086 (1,044-1,161), which is within the noise, and the p99 from 90 ms (89-93) to 81 ms (80-85). The rest of the core's profile is flat: no line has more than 7% of it.

A line through the two storm sizes of that commit splits the cost. The three cores take 140 µs an exchange and 250 ms for a second of
rounds, and etcd takes 25 µs and 150 ms. At 4,000 stores the rounds are thus 100 µs of the 330 above the empty handler, and without them the
target would just be met. `perf` on the cores shows the interpreter's loop at 32%, allocation at 7% and no other function above 4%.

In an earlier series, at 4,000 stores an exchange cost about 430 µs more than the empty handler, and 70% allows 230. In a tight loop, parsing,
checking, three applications and the replies take 48 µs together; in a storm, with cold caches, they take more than three times
that. One write a round costs etcd 70 µs and its client about 60. Reaching the target needs a compiled state machine and a
cheaper log than etcd, or rounds so long that the p99 target fails.

## After the release

Exchanges per core-second at 4,000 stores, alternating with ce64bd3: 1,100, 1,132 and 329 (the host withheld the cores)
against 1,079, 1,143 and 1,129. That is 55% and 62% of `empty-handler`, and the target of 75% is missed. It allows 175 µs
above that handler's 520. The three cores alone take 225, etcd 65 and the new estimator 55.

Without I/O, one core needs 30 µs an exchange, of which 23 apply the two commands, so 25,000 a second is within reach of
the state machine alone. In an overload it takes 68. The one change was a fast path for a store's fourth and later grants,
whose gain is within the noise. Not built: computing the checksum once in the worker, and summing totals with NumPy, which
together address about 6 of the 30 µs. On one machine, `empty-handler` itself reached only 18,103 a second.

## Core time and admission

Goodput was 12,000 a second against the release's 14,000 to 15,000, and the target is 25,000.

**Rooflines**, on one machine with 32 vCPUs. The generator takes 640 µs an exchange on 17 of them, so it ends at 26,500;
`empty-handler` reaches 24,500. A worker takes 500 µs, so twelve end at 24,000. A core must stay under 40 µs, and took 70.
A vCPU is a hyperthread: the same loop takes twice as long while its sibling is busy, which it always is in an overload.
The target thus needs every part at its limit at once.

The generator came first. The private key 1 makes the shared secret the server's x coordinate, and HMAC by hand and a
reader that stays registered took it from 680 to 570 µs. `empty-handler` had reached 18,100 before.

### The state machine

`python -m benchmarks.storm.core_time`, in µs with a busy sibling. Each row adds to the one above. They are medians of one to
six samples, so steps under 10% are uncertain.

| Change | µs |
|---|---|
| Start | 53 |
| The worker computes the checksum once, and the command carries it | 46 |
| Rows wait in columns, and NumPy appends and sums 4,096 at a time | 39 |
| A reservation builds its account once; comparisons replace `min`, `max` and helper calls | 37 |
| `type(x) is` for `isinstance`, one readiness check per batch, a plain tuple for the checksum | 35 |
| Not kept: Cython on `uploads`, `machine`, `store_api` and `service` | Best sample 16.4 against 13.8, with an idle sibling |

Together, alternating three times with 60,000 stores in 2 s: goodput 10,047 to 12,140 before and 14,859 to 15,985 after, and
76 µs for each core before and 51 after. 160,000 random commands gave the same replies and states on both versions.

Cython gains nothing because it reads a struct's fields by name, where the interpreter has specialized them. What is left is
flat and bound by memory: the interpreter 25%, dictionary lookups 8%, allocation 6%, gRPC and snapshots 19% on the leader.

An eviction took 80 ms for every 5,500 increments, or 15 µs each, once the table is full. No short storm shows that. It now
copies only the table's old part and evicts an eighth instead of a sixteenth; the gain was not timed.

### Around the core

72,000 stores in 3 s, 5 cores per replica. The host withheld the vCPUs for hundreds of seconds in some runs, which are left out,
and its lighter load moves every figure by 10%. No row is therefore proven by goodput alone; the hedge counts are steadier.

| Variant | Goodput | Hedges of a sent request |
|---|---|---|
| The new state machine | 12,462, 15,041, 15,270 | 57,000-59,000 |
| Without hedging | 15,274, 17,620, 17,648 | 0 |
| A core queue of 1,200 instead of 2,400 | 14,558, 15,102, 15,887 | 26,000-40,000 |
| Also 400 connections instead of 900 | 14,985, 15,703, 16,641 | 4,000-12,000 |
| 400 connections alone | 14,482, 14,646 | 52,000 |
| With that, workers leave one CPU to the core (**kept**) | 14,852, 15,218, 16,593 | 27,000-40,000 |
| Instead, workers at nice 19 | 13,734, 15,611, 17,257 | 21,000-50,000 |
| The free CPU, and `malloc` with huge pages | 13,789, 13,913, 13,989 | 52,000-55,000 |
| Both limits at 45% only while the core is saturated (**kept**) | 13,924, 16,104 | 17,000-27,000 |
| With that, followers append records above 24 KB themselves | 16,675, one run | 11,000 |

The limits follow the core's CPU time, because an election or a slow disk builds the same queue, and dropping SYNs then
costs each store a second. Nice 19 would starve workers beside other programs. Direct appends even out the cores, but end
the single write that slow disks need, for a gain within the noise. Two kept changes have no gain of their own that we could
resolve: encoding a command when it arrives (5% of the profile before), and postponing a snapshot during a burst (about 10% of
the leader's).

Not built, with the most that the profile allows:

| Idea | Bound |
|---|---|
| Answering duplicates in the worker | 2% of the core. A view needs a quorum read, and a hedge reaches another replica |
| Building replies in the worker | Under 8%, and the account would have to cross the channel instead |
| A state machine in C, with accounts in arrays | Perhaps 25 µs of 45. It needs a compiler at installation, and the workers and the generator end near 22,000 |

**Result**, alternating seven times on a quiet host, with 50,000 stores in 2 s: 16,153 (15,974-17,127) against the release's
15,311 (14,848-16,515). The regression is gone, but the gain lies within the release's range: the release's stores do not
hedge. On a loaded host the pairs were 15,083 and 12,293, 10,311 and 10,708, and 16,583 and 15,497. With 170,000 stores in a second
they were 7,824 and 6,626, 12,319 and 11,997, and 15,105 and 12,245. `a9bd5d3` had 3,823 to 6,713 against 11,360 to 13,814, and
2,069 to 4,527 against 5,182 to 8,516 in a series in which the host withheld the cores throughout.

### The share of the empty handler

75% allows a third of that handler's 570 µs, or 190. etcd takes 70, the estimator 45 and the worker's parsing and channel 90,
so the target is missed with cores that cost nothing. They take 210, of which the state machine explains about half, and the
rest is 50 rounds a second. The share is 51% to 66% in six runs. Rounds of 40 ms (`python -m experiments.storm_variants
--round-interval 0.04`) gave 1,028 to 1,095 exchanges per core-second against 923 to 1,102, with a p99 of 0.22 s against 0.09.

## The release's figures

### The storm benchmark

```sh
make install-benchmarks
python -m benchmarks.storm --target fedbandit --target empty-handler --target postgres --repeats 3 [--stores 12000]
python -m benchmarks.storm --privacy distributed --repeats 5 [--stores 12000]
```

Every store starts within one second, opens a TLS connection, reserves, uploads and receives its acknowledgement and view.
A tenth of the requests are sent twice. Latency runs from the scheduled start and includes backoff. CPU time covers all
server processes, databases included, and each run checks the totals. The chain has 60 offers and 8 segments.

| Target | What it is |
|---|---|
| `empty-handler` | The same HTTPS server with constant replies, whose estimates take 135 bytes: the roofline |
| `postgres` | FastAPI, uvicorn, asyncpg and PostgreSQL 15 with quorum-synchronous standbys. It runs no estimator |
| `baseline` | The tag of that name, with today's `tls.py` and `connection.py` in `benchmarks/storm`. Its `generator.py` then passes `load.ca_certificate` in place of a TLS context |
| fedbandit, distributed | With three aggregator replicas on the same cores, whose CPU time counts. Cohorts have one store each, which is the worst case. Latency includes the cohort's merge |

The rows of fedbandit with local privacy, `empty-handler` and `postgres` are from commit `93a15a4`.

| Stores | Target | Exchanges per core-second | p50, ms | p99, ms |
|---|---|---|---|---|
| 4,000 | fedbandit | 1,130 (1,081-1,135) | 47 | 84 (82-85) |
| | fedbandit, distributed | 709 (550-785) | 385 | 554 (466-962) |
| | `empty-handler` | 1,961 (1,893-1,974) | 36 | 65 (64-66) |
| | `postgres` | 340 (330-355) | 29 | 592 (534-648) |
| | `baseline` | 856 (637-900) | 47 | 86 (80-105) |
| 12,000 | fedbandit | 1,361 (1,360-1,391) | 121 | 239 (228-258) |
| | fedbandit, distributed | 777 (591-851) | 1,708 | 2,541 (2,076-4,004) |
| | `empty-handler` | 2,203 (2,202-2,304) | 40 | 83 (82-87) |
| | `postgres` | 271 (271-291) | 2,123 | 3,462 (3,090-3,597) |
| | `baseline` | 1,233 (928-1,242) | 81 | 162 (151-826) |

At 12,000 stores, `baseline` uses more CPU time but has the lower p99. About half of that difference comes from the workers'
callback threads, which sleep between batches to save CPU time. Without the sleep (`python -m experiments.storm_variants --stores 12000
--read-duration 0.02`), the p99 is 198 ms (192-230) at 1,298 exchanges per core-second (1,240-1,304).

| Fault or load | Options | Result |
|---|---|---|
| Leader killed among 4,000 | `--kill-leader` | p99 0.81 s (0.66-0.82) |
| Leader frozen among 4,000 | `--fault freeze-leader` | p99 1.10 s in each run |
| All replicas restarted, 12,000 waiting | `--fault restart-all --stores 12000` | last acknowledgement 6.3 s (6.3-7.6) after the start |
| One store floods on 100 connections and stalls 1,000, at each replica | `--fault abuse` | the others' p99 91 ms (85-228) |
| Just above capacity | `--stores 45000 --window 3` | goodput 12,709/s (12,321-12,810) |
| Ten times capacity | `--stores 150000` | goodput 12,463/s (9,514-12,903); 3.3 GiB for all replicas |
| 600 offers, 120,000 enrolled | `--offers 600 --enrolled 120000` | 977 exchanges per core-second (940-1,027), p99 96 ms (93-102) |

The leader was the same before and after each storm without a leader fault.

### Targets

Ratios compare runs of the same round.

| Target | Measured | Met |
|---|---|---|
| 3x the exchanges per core-second of `postgres` | 3.3x (3.2-3.3) at 4,000 stores, 5.0x (4.7-5.1) at 12,000 | yes |
| 70% of `empty-handler` | 57% (57-58) at 4,000, 62% (59-63) at 12,000 | **no** |
| 4,000 stores: p99 at most 100 ms, and 3x below `postgres` | 84 ms; 7.0x (6.5-7.7) | yes |
| 12,000 stores: p99 at most 500 ms | 239 ms | yes |
| Leader killed or frozen: p99 at most 1.5 s | 0.81 s and 1.10 s | yes |
| Restart of all: everything acknowledged within 10 s | 6.3 s | yes |
| Ten times capacity: 80% of peak goodput | 98% (77-101) | in two runs of three; in the third, the vCPUs waited 103 s for the host |
| Distributed privacy: half the exchanges per core-second of local privacy | 66% (60-68) at 4,000, 57% (42-79) at 12,000 | at 4,000; in four runs of five at 12,000 |
| Doubling the cores gives 1.7x, up to a measured limit | 1.9x and 1.8x, then the test network's limit | yes |
| An exchange on a slow link within 4 s | 2.9 s, and 3.8 s with 600 offers | yes |

### Where the time goes

Median CPU µs for one exchange, summed over all replicas. The benchmark prints them.

| Process | 4,000 stores | 12,000 | 4,000, distributed | 12,000, distributed | What it does |
|---|---|---|---|---|---|
| Ingress worker | 584 | 528 | 668 | 581 | TCP, TLS, HTTP and parsing. The empty handler takes 533 and 515 |
| Core | 203 | 161 | 542 | 579 | Each of three replicas applies both commands; one answers |
| etcd | 62 | 37 | 151 | 112 | 50 writes a second for the whole cluster |
| Estimator | 14 | 11 | 17 | 24 | |

Distributed privacy needs at least 180 µs more than local privacy: 19 OpenDP draws of 6.6 µs, and 50 µs to open the envelope.
That bounds it at about 80% of the local rate. The rest builds and merges batches, and keeps six replicas running for longer.

| Resource | Limit | Basis |
|---|---|---|
| TLS | 2,200 exchanges/s for each ingress core | The best run of `empty-handler` |
| Core | 18,000 exchanges/s, however many cores ingress has | One thread on each replica, 55 µs an exchange. With `--cores 5 --stores 60000 --window 3`, goodput was 14,439/s (14,405-15,173) |
| Cohorts | about 4,400 masked increments/s | One batch of 2,000 is in flight at a time, and takes about 0.45 s. The distributed storm of 12,000 had a goodput of 3,437/s (2,272-3,736) |
| Log | about 480,000 exchanges/s | 310 bytes an exchange; three replicas each commit at most one 1 MB record at a time, 50 times a second |
| Disk | 3.7 MB/s of records and 50 writes a second at 12,000 exchanges/s | Snapshots add at most as many bytes again |
| Network | about 25,000 exchanges/s for each Gbit/s | About 5 KB an exchange, mostly the handshake, plus the estimates |

### Separate machines

`python -m benchmarks.storm.remote` on commit `b6505ce`. Each replica has its own virtual machine and is confined to the
stated cores. Six 8-vCPU machines generate the load, across a 40 ms round trip with 0.2% loss each way. Speeds differ between
the machines by up to a factor of 2. 120,000 stores are enrolled, and each storm lasts 2.5 or 3 s. The totals were
checked, and right, after every series of storms.

| Replicas × cores | Offers | Offered per second | Goodput per second, median (range) |
|---|---|---|---|
| 3 × 1 | 60 | 3,600 | 3,005 (3,002-3,007) |
| 3 × 2 | 60 | 7,000 | 5,706 (5,356-5,740) |
| 3 × 4 | 60 | 15,600 | 10,401 (9,639-11,198) |
| 3 × 8 | 60 | 15,600 | 11,994 (11,063-12,087) |
| 3 × 8, two runs | 60 | 20,000 | 10,181 and 11,659 |
| 3 × 8, `empty-handler`, one run | | 30,000 | 11,708 |
| 5 × 4, two runs | 60 | 20,000 | 12,028 and 12,473 |
| 3 × 4 | 600 | 15,600 | 6,354 (6,001-8,243) |

**The limit here is the network, at about 4,000 exchanges a second for each machine.** One thread tunnels a machine's
packets, and it was 99% busy when the empty handler reached the same goodput. With eight cores, fedbandit's workers used
2.4 of their 7 and the core 0.75 of its one, so the core would be the next limit, near 16,000. The cause of the lower figure with
600 offers, whose replies are seven times larger, was not isolated.

A storm of 4,000 has a p99 of 0.54 s (0.53-0.55) here with 12,000 enrolled stores, and 0.73 s (0.60-1.31) with 120,000.

### A slow link

`python -m benchmarks.storm.slow_link [--offers 600]`: the store's transport reserves, uploads and receives new estimates on a
new connection, through a user-space relay with 64 kbit/s and a 600 ms round trip. Four round trips take 2.4 s. The store
already holds the catalogue.

| Offers | Last reply | Seconds, median (range) |
|---|---|---|
| 60 | 1.2 KB | 2.90 (2.89-2.91) |
| 600 | 8.1 KB | 3.79 (3.79-3.80) |

### A long history

`python -m benchmarks.compaction`, one run on commit `7482c21`, with 12,000 stores. In each stage one follower is down and misses
the compacted log. Memory and disk are the leader's.

| Increments | Core, MiB | etcd, workers and estimator, MiB | Disk, MiB | Follower catches up, s | All restart, s |
|---|---|---|---|---|---|
| 252,000 | 170 | 679 | 252 | 2.3 | 3.4 |
| 504,000 | 198 | 806 | 318 | 2.7 | 4.1 |
| 756,000 | 163 | 750 | 266 | 2.3 | 3.5 |
| 1,008,000 | 198 | 838 | 282 | 2.4 | 3.3 |
