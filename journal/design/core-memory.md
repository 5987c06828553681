# The core's memory, and a new leader's first seconds

## Memory

Over three years of weekly rotation with 120,000 stores, the leader's core had 518, 592 and 621 MiB. A signal handler in the running replicas
printed glibc's `mallinfo2` and the size of the live objects by owner.

| The leader, `rotation --stores 120000`, before | Week 16 | Week 51 | After week 130 |
|---|---|---|---|
| Resident, MiB | 439 | 498 | 629 |
| The C heaps: in use | 43 | 53 | 71 |
| The C heaps: free | 57 | 123 | 222 |

So free space in the heaps was most of the growth. Once glibc has freed a large buffer, it serves requests of up to 32 MiB from a heap, and shrinks
a heap only at its end, and only if 64 MiB are free there. Each thread has its own heap, and the settings are encoded in threads.
The leader also kept its last snapshot in a local variable, which was 42 MiB with 4,000 stores.

| One run each, on a loaded host | MiB in week 52 | Later |
|---|---|---|
| Before | 515 | 545, 582 and 612 in weeks 78, 104 and 130 |
| The snapshot released, and `malloc_trim` every 10 s | | 463 before week 52, in four heaps of threads; stopped |
| Also `M_ARENA_MAX` of 1, set after the log's thread had started | 430 | 496 in week 78, with a second heap of 60 MiB; stopped |
| Set before any thread | 356 | 387, 385, 399 and 390 in weeks 78 to 156 |

The medians of each year's second half were 363, 380 and 394 MiB. Single weeks reached 505, probably during a snapshot.
Of the remaining 15 MiB a year, 7 are live and bounded: the audit trail's values (2.7 a year, up to 16 MiB), the cache of sections (2, up to 32 MiB)
and the cache of the checksum's weights (2). The rest was not attributed. `test_state_size.py` checks that the state is flat once its limits are reached.

A fixed `M_MMAP_THRESHOLD` was not tried: every eviction's temporary arrays would then cost page faults.

## The new leader

The guess had been the estimator's first job. `py-spy` on the survivors of `core_limit --failover` gave that job 44 of 673 samples, and about 290 to
encoding and sending a snapshot. `follow` does not yield the snapshots that another replica saves, so a follower counted the log from its own start.
Every first-time leader was thus far beyond the limit, also the one up to which a burst postpones a snapshot.

Now a replica that is over the limit reads the manifest in its own etcd, and drops the bytes that it covers. A snapshot can still be due at an election,
and the burst check then saw an idle log, because the stores had not moved yet. So that snapshot and the first job wait for up to 3 s, in proportion to the state.

| Three alternating runs, all replicas on three cores | Before | After |
|---|---|---|
| The new leader's core in the 4 s after the kill, CPU s | 2.42, 2.50, 2.19 | 1.55, 1.03, 1.05 |
| The remaining follower's | 0.78, 0.76, 0.88 | 0.94, 0.77, 0.76 |
| p99 of the 40,000 exchanges, s | 1.01, 0.95, 1.94 | 0.88, 0.58, 1.07 |

The first change alone gave 1.03 s in one run on overloaded cores, which is not comparable. The storm on separate machines was not repeated.

## Other stalls

| | Before | After | Change |
|---|---|---|---|
| The longest step of ending a rotation of 250,000 stores, CPU s | 1.9 | 0.15; 0.20 after a restore | The command line revokes in parts of 10,000 |
| Saving the settings of 120,000 stores on the operator's machine, CPU s | 0.57-0.77 | 0.10-0.21 | The stores are checksummed, but not decoded |
| Capturing them on the core, CPU s | 0.28-0.33 | 0.21 | 500 stores per step instead of one |

`offers pause` with that copy still took 1.1 to 1.8 s, against 0.6 to 1.0 without, on three cores shared with all replicas. The rest is proportional
to the copy's 17 MB, so only an incremental copy would remove it.

Uploads during a recall were not changed. Notices could follow the TLS thread's lag, but would then arrive later, and their p99 is already near its target.

## Low load

`benchmarks.storm --stores 3000 --window 7 --replicas 1` gives one worker the rate that it has in the default storm. Two alternating runs, µs per exchange:

| | Worker | Core | Estimator |
|---|---|---|---|
| Release 0.3.0 | 642, 613 | 368, 354 | 257, 231 |
| Now | 622, 699 | 347, 392 | 736, 767 |

The suspects had been blocks, the queue's timer and admission. Here the worker's difference is within the noise, and the estimator has the rest.
60% of its samples refit the running day's results, which 0.3.0 lacks. They may lag by 5% of the day so far, so a chain that is seconds old refits
them in every job, and an older one every ten minutes. A token bucket limits that to a tenth of a core. It stays, because a longer lag would only improve the benchmark.
