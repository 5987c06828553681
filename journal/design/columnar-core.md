# A columnar core, and its stalls

## Problem

Each replica's core has one thread, and applies every command. With 120,000 stores, 600 offers and a full evidence table, the leader's
took 76 to 82 µs an exchange, so a cluster ended at 12,000 a second however many gateways it had. Short storms had shown 45 µs,
because they reach no eviction or snapshot and their accounts fit the CPU's cache. The targets were 15 µs and 50,000 a second.

Two benchmarks isolate the core. `benchmarks.storm.core_time` has no I/O. `benchmarks.storm.core_limit` runs three real replicas, whose
workers are replaced by generators of parsed requests. Both check their totals or counts.

## Where the time goes

µs per exchange on a core that applies all commands and answers a third. The first four rows are from `core_time` on a loaded host,
with and without `--no-blocks`, so both columns have the new eviction and tick.

| | One by one | Blocks | Floor | Basis of the floor |
|---|---|---|---|---|
| Receive and check | 8.7 to 10.6 | 1.9 to 2.0 | 0.3 | Two lookups of an ID and two rows, each about 3 cache misses of 80 ns |
| Apply, with evictions and totals | 32 to 40 | 4.6 to 4.7 | 1.1 | Two rows of 368 bytes read and written; each evidence row is moved 7 times, at 10 GB/s |
| Answer | 14 to 17 | 0.8 | 0.1 | Two rows, in the cache |
| Tick | 2.0 | 1.8 to 1.9 | 0.1 | One cache miss |
| etcd's gRPC, sockets, snapshots, the estimator's input | | About 6 | 0.5 | 230 bytes of log copied about ten times, and two snapshots' worth per 700,000 exchanges |
| **The leader, `core_limit`** | **76 to 82** (`7c431c2`) | **14.3 to 14.9** | **About 2** | |

The floors are computed, not measured. The fifth row is the difference between the two benchmarks. The core is thus 7 times above its floor.

| `core_limit --increments 6`, three alternating runs, quiet 32-core host | `7c431c2` | `95fb4f3` |
|---|---|---|
| Goodput with 50,000 a second offered | 11,500 to 12,300 | 47,200 to 48,400, with a p50 of 0.16 s and a p99 of 0.8 to 1.1 s |
| The same with 150,000 offered | 11,500 to 12,000 | 50,100 to 51,300 |
| A follower's core | 67 to 74 µs | 11.9 to 12.4 µs |
| The leader's etcd | 10.4 to 11.4 µs | 4.6 to 4.9 µs |
| Longest time without an acknowledgement on one replica | 1.1 to 1.5 s | 0.18 to 0.53 s |

The time per exchange depends on the rate, because a round has a fixed cost. In single runs on four cores of an overloaded host, the leader took 27 µs at
20,000 a second, and 155 µs in a `benchmarks.storm` of first contacts at 1,300 a second. A first contact also updates the settings' copy and the estimator's table.

Each change by itself, in CPU time on a loaded host:

| Change | Before | After |
|---|---|---|
| Blocks (`core_time`) | 57 to 70 µs | 9.3 µs |
| The wave after a new model, per store | 12.3 µs | 1.2 µs |
| A new hold, with its tick | 8.6 µs | 2.9 µs |
| An eviction and its refill, every 11,000 exchanges, three runs | 63 to 72 ms | 22 to 25 ms |
| A tick of 120,000 confirmations, per store, three runs | 1.9 to 2.1 µs, 26 bytes | 1.4 to 1.8 µs, 8 bytes |

Summing the totals in an array until they are read was not timed by itself. The profile had given the dictionaries 5% of the leader.

## Design

**A block handles only the common case, and declines the rest.** A worker packs the reservations, local-privacy uploads and downloads of one
event loop iteration. Before a round, the core checks all blocks at once and logs the records that would take effect. Applying a block checks
them again, and ignores those that no longer pass. After the round, the core answers each request whose command has taken effect, whoever
logged it. The worker sends every other one again by itself, to the earlier code. So no refusal, resend, gap or restore has a second
implementation, and old logs replay through unchanged rules. A declined request loses one round.

The common case does exist twice, in `uploads` and `upload_blocks`. `tests/coordinator/test_blocks.py` runs random histories through both, with changes
between a proposal and its application, and compares the snapshots and every reply's bytes. Of 34 planted mutations it missed four, and found a
fifth only in some runs. It has had cases for those since.

**Accounts have two forms.** `AccountTable` is a mapping to the immutable `Account`, and a NumPy array of rows. Either can be the newer one, and a read
converts. The modules that read accounts and the snapshot format stay as they were. Outside a burst, a task converts in the background.
That defers about 3 µs per store that has uploaded, which the figures above omit. The rows take 44 MB at 120,000 stores.

**A view is built once for each audience and `known`** in a round, by the same `build_view`. The worker adds the ledger and the witness.

| Option | Why not |
|---|---|
| Accounts only in columns | A grant list has up to 67 entries and a restored account has digests, so the rare cases would need rewriting too |
| Kernels in Numba, with one rule for both | Not run. It compiles at a replica's first start, and cannot read the objects of the rare cases |
| The whole `Reserve` and `Merge` in the log | 336 bytes an exchange instead of 230, computed. A grant never changes, so a merge needs no digest, and 8 bytes of a token's hash detect its change |
| Always blocks | A round of blocks costs the three cores an estimated 0.7 ms whatever its size. `min_block_size` is 8; the fault tests use 1 and 2 |
| Contacts in columns | It would save 1.5 µs, for a second mapping with two forms |

## Stalls

The first three causes were known. A thread that sampled the core's stack whenever its loop was 40 ms late then showed the fourth.
A garbage collection took at most 62 ms, and stays as it is.

| Cause | Fix |
|---|---|
| Backups, exports, the estimator's 37 MB and the report process's snapshot crossed a channel in one frame | Attachments, in parts of 256 kB with backpressure |
| Joining a snapshot's parts; the settings' copy and the estimator's table scanned all stores at once | `pace_steps`: 5 ms of work, then 2 ms for the rounds |
| One store's change rebuilt the index of tags | It is updated in place |
| An import listed all offers' runs again for each day since the last estimate | It lists them once |
| `offers pause` read the whole status, and imported the HTTP server | `/admin/v2/delivery` counts only the outdated stores |

| `rotation --stores 120000 --offers 2000 --weeks 8 --week-duration 5`, as above | `7c431c2` | `95fb4f3` |
|---|---|---|
| `longest_gap_s` | 0.39 to 0.65 | 0.09 to 0.13 |
| Gap in a backup; in an export without gzip | 0.20 to 0.43; 0.39 to 0.65 | 0.06 to 0.08; 0.07 to 0.11 |
| Gap in a week's import, uploads and snapshots | 0.26 to 0.32 | 0.12 to 0.16 |
| `offers pause`; if it must first copy the settings | 1.1 to 1.3 s; 2.1 to 2.5 s | 0.61 to 0.69 s; 1.4 to 1.5 s |
| The core in week 1; in week 8 | 271 to 277 MiB; 361 to 394 | 319 to 321 MiB; 344 to 362 |

One run of 156 weeks with 600 offers, on four cores of a host with a load average of up to 90, had a `longest_gap_s` of 0.19, and nine weeks
with a gap of 0.21 to 0.45 s. The core had 518 MiB after one year, 592 after two and 621 after three. 60 MiB of that are one step in week 78.
[The cause](core-memory.md) was found later.

## Wrong guesses

- **Deleting from the front of a `bytearray` is free.** The next append then allocates a new table, whose page faults took longer than the
  eviction. Compacting in place was the larger part of that gain.
- **A `memoryview` field saves a copy.** msgspec decodes it as a view of the channel's buffer, which then cannot shrink, and the estimator died at every
  job. Three runs of the rotation looked fine without it, and were discarded. That benchmark now checks the estimator.

## What is left

1. At 50,000 a second the leader is 70% busy. The limit there is probably the length of a round with 2,400 open requests per replica. The product now allows more, which was not measured.
2. In such a burst, a snapshot copies 81 MB at once. With an eviction and etcd's own work, the gap still reaches 0.2 to 0.5 s.
3. Masked uploads, claims of quotas ([until later](core-with-a-flyer.md)), a restored store's first 32 reservations, and a store with an abandoned grant take the earlier path.
4. Evictions and totals are still a fifth of the leader. Moving them to the estimator would take the evidence table out of the replicated state.
