# A journal of decisions and outcomes (K203)

## Problem

Only the background thread saved outcomes, in snapshots. A step's padding, its work on a large view and competition for the GIL all delayed them,
so a crash could lose over a second. [Snapshots within the padding](../bugs/n-padding-delays-snapshot.md) had leaked a redemption through a request's time.

## Options

| Option | Finding |
|---|---|
| Snapshots within the padding, again | Covers neither a step's own work nor the GIL, and changes the schedule that the privacy argument rests on. Not built |
| A second thread that takes snapshots | It needs the lock of decisions, which a refresh of 10,000 offers holds for half a second. Not built |
| A shared memory map, written by `record_outcome` | Loses nothing. But a page fault can wait for the disk, and a truncated file kills the application with SIGBUS. Not built |
| A journal of outcomes alone | An outcome whose decision was not saved has nothing to apply to. Not built |
| **A thread that appends decisions, outcomes and withdrawals every 0.25 s** | Chosen. It takes no lock that a step holds for long, and the steps' schedule is unchanged |

A replayed decision is private, so the set of shared decisions that survives a crash is still that of the snapshots. A checkout's ID is in its event: otherwise a
terminal could not withdraw a replayed decision, which used to vanish with the crash. Replayed events go to the decision log, because a terminal's repeated outcome is now a duplicate.

Two files alternate, because one could be reset only if a commit ended between two writes. They are overwritten and not truncated, so an idle store writes nothing.

## Results

`python -m benchmarks.crash_loss`, 20 kills for each cell, alternately, on one core of a busy machine. The age of the oldest lost outcome, as median and maximum:

| | Snapshots only | With the journal |
|---|---|---|
| 60 offers | 0.22 s, 0.80 s | 0.08 s, 0.22 s |
| 10,000 offers | 0.26 s, 0.63 s | 0.08 s, 0.21 s |
| 8 threads that compete for the GIL | 0.51 s, 1.29 s | 0.05 s, 0.29 s |

The second row did not reproduce the delay of over a second. Its changes are pauses, which now arrive as small patches with a short padding.

A decision plus outcome takes 7% to 10% longer than in 0.3.0, over 250 alternating blocks on one core, twice. The checkout's struct accounts for 1% to 2%.
The rest is two events and a reading of the clock. Separate runs of the two versions varied by 50%, and showed nothing.

## Timing

No step waits for a write, so only the GIL connects the two. A write makes the same calls for any events. It takes 2.8 µs without events and 60 ns more for each,
which is far less than `record_outcome` itself holds the GIL.

| Audit, 99.9% confidence | Product | Planted leaks |
|---|---|---|
| Hold and padding, 400 trials | 0 | 1.97 and 0.55 |
| Sampler, learner and windows (five cases), 200 trials | 0 | 1.06, 0.87 and 1.36 |
| Six cases of values, 600 trials | At most 0.69, and 0 from metadata | All five that ran were found |

A first run of the first row, with 200 trials beside a fault test on the same cores, missed both planted leaks. The cases of values and of windows have no threads, so they
do not run the journal. `test_non_interference.py` compares whole transcripts across a replay.

## Open

The overflow file now matters only for seals and replies during a wait for the disk, and for stores without workers. It could go, with the early snapshots before a long padding.

## Commit intervals as built

`store.sqlite3` has a checksum on each record. Seals and replies are fsynced. A thread that waits for no other appends
decisions and outcomes to `store.sqlite3-events-*` every 0.25 s, and the next start replays them. So a crash loses the last 0.25 s,
plus any time for which that thread waited for a core, the GIL or a blocked `write`. A power cut also loses what the system had
not flushed, at most the last 30 s. The database gets a commit every 10 s, or every second with a decision log, at over 256
checkouts a second, or while that thread fails. While a commit waits for the disk, its rows go to `store.sqlite3-overflow`, and
a second connection polls for recalls.
