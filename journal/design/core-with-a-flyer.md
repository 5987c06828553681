# The core with a real flyer

## Problem

The core's figures were for a plain catalogue in 8 segments. The large chain has 120,000 stores in 64 segments, and 600 offers with tags, caps, payloads and
local dates. Its uploads stalled for 0.9 s, and nobody knew whether its stores stay in [blocks](columnar-core.md).

`python -m benchmarks.flyer_core_time` runs the real core and the workers' real links without I/O, on that chain. As in `core_time`, one core applies every
command and answers a third of the requests. For the stalls, a temporary hook sampled the stacks of real replicas in `benchmarks.large_chain`, and printed
them for each round that followed more than 40 ms of CPU time.

## Where the time goes

CPU time, in three runs of each commit in mixed order, on a loaded 32-core host. Each column adds one change.

| The core, µs per store | Before | Claims in blocks | Index and notices | Lazy snapshots |
|---|---|---|---|---|
| An exchange | 10.3-13.6 | 11.9-12.2 | 11.1-13.3 | 8.3-10.1 |
| An exchange after a recall | 9.8-11.3 | 11.7-14.3 | 11.0-13.1 | 9.8-12.3 |
| An exchange after a flyer, in four requests | 21-26 | 22-25 | 22-25 | 19-22 |
| A new hold | 2.9-3.7 | 2.7-3.6 | 2.8-3.5 | 2.4-3.1 |
| The same with a changed holder, as after an outage | 21-22 | 10-12 | 10-12 | 9-13 |
| A round of grants: the hold's end, the claim and a new hold | 67-77 | 10-14 | 10-12 | 9-12 |
| A flyer and its round of grants | 46-53 | 19-24 | 19-21 | 20-25 |
| A first contact | 90-96 | 13-14 | 10-15 | 12-13 |
| **The worker** for a round of grants, without HTTP | 26-31 | 64-84 | 64-82 | 57-72 |

| One change, ms | Before | Claims in blocks | Index and notices | Lazy snapshots |
|---|---|---|---|---|
| A recall: check; apply; 64 notices | 0.6; 8-10; 22-30 | 0.6; 9-12; 21-32 | 0.6; 7-11; 20-31 | 0.6; 7-8; 20-25 |
| A flyer: check; apply; 64 notices | 96-139; 25; 77-81 | 90-114; 18-23; 68-89 | 13-15; 17-25; 5-7 | 13-22; 18-33; 5-8 |
| The check of an enrolment | 45-57 | 40-53 | 6-10 | 6-11 |
| The check of a store's move | 253-381 | 286-378 | 19-21 | 19-28 |

A store receives 3.9 kB in an exchange with a new model, 0.7 kB after a recall, 1.9 kB for a round of grants, and 46 kB for a flyer. None of that changed.
The core sends the worker 4.8 kB of the flyer's, where it sent 15.6 kB. Most of the rest is the first copy for each worker, because only 20,000 stores take part.

On an idle 32-core machine, `large_chain --weeks 1 --week-duration 20 --generators 12 --workers 3` alternated three times. The later commit also has the other
changes to storms and recalls of that day. Its third run had measured every change, and was stopped after 125 s, before it printed its totals. The other five had exact totals.

| s | `e0125305` | `78e8b983` | Target |
|---|---|---|---|
| Longest gap between uploads: in a recall | 0.11-0.16 | 0.10-0.18 | 0.2 |
| In an enrolment; the first one coincides with the flyer's grants | 0.05-0.54 | 0.05-0.11 | 0.2 |
| In a flyer | 0.23-0.35 | **0.25-0.38** | 0.2 |
| In the first contacts of all stores, with their snapshots | 0.23-0.59 | **0.20-0.27** | 0.2 |
| A recall's p99, from its acknowledgement | 0.05-0.10 | 0.02-0.07 | |
| A flyer's p99; its command | 0.72-0.90; 0.36-0.58 | 0.59-0.67; 0.21-0.24 | |
| The core's memory before the flyer, MiB | 376-385 | 312-326 | |

## Changes

**Claims, profiles and parts in blocks.** A download that names a holder went by itself, and the core computed its quotas with about 30 NumPy calls. Every
store sends one after a restart, each hour, and after each round of grants, which so cost each core 8 s. The core now checks a claim in Python, at about 2 µs, and
selects the store's rate class and masks. The worker computes the quotas. A single request uses the same two functions with one store. The log is unchanged.

**Held claims.** Those claims were plain downloads, so 120,000 of them passed the window for holds, and competed with uploads. After a held reply, a claim is now
a hold of zero seconds. In `hard_case --stores 10000 --storm 500 --gateways 0 --workers 1 --cores 1 --replicas 1 --scenario storm-flyer`, alternating with its parent:

| | Before | After |
|---|---|---|
| Hedged requests | 15,016; 9,928; 10,700 | 1,266; 919; 201 |
| The storm's p99, s | 9.3; 4.4; 3.7 | 2.4; 4.5; 2.9 |

**Turns.** Each long computation paused for 2 ms after a slice of 5. With two or three at once, one ran in the other's pause, so each iteration of the loop took
a slice, and a round up to 0.3 s. They now share one lock, and a busy loop lengthens the pause to 20 ms. This was not timed by itself. It costs time when the
core is saturated: the 1.2 s in which the leader plans a flyer's grants can then take 6 s.

**The index of the stores** answers the checks that scanned all accounts. Its first use stalled each replica for 0.2 s, so it is built before the replica serves, which
delays a start by as much. Stores share equal profiles after a snapshot. The first enrolment after a start copied all rows, which took up to 0.16 s.

**Notices without a patch.** A notice was chosen by the size of its patch, which needs the hash of the segment's whole catalogue. If the change has more than 32 kB of
new offers, or all catalogues together more than 64 MiB, the offer state now goes at once. In the second case each store needs one more request.
With 256 segments and 10,000 offers, in single runs, a recall's notices took 54 ms instead of 1.8 s, and a flyer's 0.2 s instead of 3.1 s.

**Lazy snapshots.** The capture after a storm took 290 to 350 ms on this host, whose page faults are slow, and now 11 to 30. The accounts' rows are copied on write,
and the buffered sums are added while the snapshot is encoded. The buffer had also overflowed in each storm, because 64 segments have 38,000 sums.

A recall no longer waits for a quorum read between its check and its commit.

## Wrong guesses

- **The exchange was expected to be the worst gap.** It never left the blocks. The downloads around it did.
- **The copied parts looked expensive.** Keeping them in the workers cut the bytes to a third, and the core's CPU time not measurably.
- **The enrolment's 50 ms in `apply`** came from the benchmark's state, which had no default budget.

## Not built

| Option | Why not |
|---|---|
| Quotas in the core, for all claims of a round at once | About 3 µs a store by arithmetic, but it grows with the offers, and more workers would not help |
| A logged block of claims | It would save about 4 µs, for a new format and a second implementation |
| Views that last longer than a round | They cost about 1 ms a round with 64 segments: an exchange takes 20 to 24 µs in rounds of 160 requests. A cache needs every input in its key, and a missed one would hide a recall |
| Smaller chunks, so that a segment's own offers cause less compression | A flyer's 64 patches take 95 ms, mostly in zlib. Its 5.5 GB to the stores matter more |
| Smaller parts for a change of many stores | A change of up to 25,000 stores is promised to be atomic |

## What is left

- **The gap in a flyer did not shrink.** In the samples, each replica spends 90 to 160 ms on the 64 patches, in one to three successive rounds, and an upload waits among the holds
  until its segment's patch is built. The workers then write 46 kB for each store. Those two shares of the gap were not separated. A separate budget for uploads was not tried.
- With 256 segments and 10,000 offers, the patches that follow the notices take 1.6 s for a recall and 2.8 s for a flyer, in rounds of 0.1 s. 0.87 s of each is BLAKE2b over
  256 catalogues of 3 MB, which the protocol's tag requires. An upload waits for its segment's patch. Applying such a flyer takes 0.5 s.
- A snapshot still copies the evidence table, 30 to 37 MB, at once.
- The check of etcd's checksums stalled a core for up to 0.15 s, when it received and joined the snapshot.
- At 250,000 stores, `benchmarks.command_limits` still needs 1 s to move 25,000 stores, and 1.8 s to set the time back. Both rewrite Python objects for each store.
