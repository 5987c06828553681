# Bounding the evidence table and the view

## Who is evicted

The release kept the newest 200,000 rows. One excluded store that uploaded 60 empty rows every ten minutes removed all
other evidence in 24 days: 0 of 60 offers had an estimate. Now 60 of 60 have, and the test has 1% of the stores upload
until three evictions have passed without the loss of any other store's row.

| Option | Why not |
|---|---|
| Drop the rows of excluded stores | Does nothing against a store that nobody has noticed, and `include` could not undo it |
| A fixed quota per store | 3 rows at 120,000 stores and 40,000 at 10. It wastes the table while few stores have uploaded |
| One buffer per store and a heap by size | No pause, but heap work on every merge, 120,000 buffers to snapshot, and a second implementation of the order in the estimator |
| Cut every store to the same number of rows | Splits increments, so the offers that come first in one would lose all evidence |
| Chosen: when the table is full, remove whole increments from the largest stores until 1/16 is free | A pause of 56 to 63 ms every 25,000 rows |

A property test compares the vectorized rule with the one-line loop that defines it. Stores with at most 16 rows count
as equal, or a chain with 3 rows per store would evict each fresh increment of 8 rows before a year-old one of 2. The
price: in a full table of 120,000 stores, 1% of them can hold 4.8% of the rows. A cohort's rows count against the
member with the fewest increments. With one owner for all cohorts, two colluding stores could have evicted them all.

The estimator's copy is not computed twice: a job says how many bytes to keep and what to append, and after an
eviction that is the whole table, 34 MB. A full table makes the snapshot 50 MB at 120,000 stores; copying it stops the
core for 35 to 53 ms. (`python -m benchmarks.large_state`, thread CPU time on a machine with a load average near 50.)
Three real replicas with that state were ready in 7 s, each core used 280 MB, and a wiped replica rejoined in 3 s.

Rows keep the segment index of their merge, but the estimator gets each store's present segment. Renaming segments
thus keeps the evidence, and empty segments cost neither a model nor a place under the limit.

## What a view says about totals

The totals of every offer that ever existed were in each view: 30 times the size after 3,000 retired offers. Stores no
longer use them, but the P1 and P2 checkers do.

| Option | Bytes | Why not |
|---|---|---|
| Totals of the listed offers | about 12 per offer | A merge for a retired offer would be invisible to the checkers |
| A count of increments | 3 | Misses a wrong value, or one increment in place of another |
| A hash chain | 9 | Depends on the order within a batch, which no client sees, and cannot be derived from a released snapshot |
| Chosen: a row count, and a sum of all cells with per-offer weights modulo 2^61 - 1 | at most 15 | |

The checksum is linear, so cohorts, restores and the migration need nothing special. The estimates of 60 offers were
536 bytes, and 476 after 3,000 retired offers. The checker used an integer program to find which unacknowledged
increments a view holds. That cannot work modulo a prime, so it now meets in the middle, pruned by the row count.

The cost is on the merge path: applying an increment of 8 rows takes 20 µs, against 10 in the release.
