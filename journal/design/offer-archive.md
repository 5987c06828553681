# Retired offers leave the state (K335)

## Problem

Totals, numbers, summaries and past limits kept every offer. With 2,000 new offers a week, the core grew from 140 to
1,123 MiB in three years, and `/admin/v2/totals` failed.

## Design

- An offer goes 90 days after its retirement, once no open period of the results can name it. The rule runs when the
  estimator's results are applied, which only log format 5 has, so older logs replay unchanged.
- Its totals join one row per segment. The view's checksum weighs each row by a hash of its ID, so a second row holds the
  difference, divided by that row's own weight. Totals thus stay linear, and snapshots and the aggregator's checkpoints
  carry them without a new field.
- An 8-byte hash of the ID stays, also in the copy of the settings. An upload that names it gives the offer a new number,
  and merges by the usual path. Numbers are never used again.

| Rejected | Why |
|---|---|
| Accepting any unknown ID once something is archived | Exactly flat, but a wrong ID would no longer be refused |
| A separate checksum field in `Segment` | Checkpoints at the aggregator are rows, so masked totals could not have been folded |
| Age alone | Rotation faster than the calendar would be unbounded. At most 20,000 retired offers stay |

## Measurements

`python -m benchmarks.rotation --stores 2000 --offers 2000 --weeks 156 --week-duration 4`: 1,000 new offers a week, with a
late upload of archived offers each week. One run, on three shared cores. The totals were exact.

| Week | 1 | 26 | 52 | 78 | 104 | 130 | 156 |
|---|---|---|---|---|---|---|---|
| Leader's core, MiB | 126 | 350 | 412 | 423 | 422 | 467 | 416 |
| `/admin/v2/totals`, s | | 0.24 | 0.25 | 0.37 | 0.27 | 0.16 | 0.24 |

The yearly peaks were 420, 456 and 510 MiB, so the resident size is not quite flat. In one process, the snapshot of the
same rotation grew only from 14.4 MB in week 52 to 15.3 MB in week 156. The heap there grew by another 0.2 MB a week, from
the cache of past catalogues, which stops at 32 MiB. The rest of the peaks' rise is unexplained. At 4 s a week the
estimator cannot fit every day, so that run holds fewer rates than a real chain, which adds about 30 kB a day for a year.

Still growing: 8 bytes for each archived offer, and in a restored chain, one entry of `write_epochs` that keeps a late
copy of the settings from undoing the retirement.
