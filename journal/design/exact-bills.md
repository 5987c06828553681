# Exact bills

**Problem.** The sum of exports must count each print and redemption once, whatever was lost, restored or sent again between two exports.
Testers showed five ways to break that (bugs/k541 to k544, k428).

## What identifies an event

| Option | Result |
|---|---|
| A series per day, renewed by the copy detector (0.4.0) | A rollback that the detector misses, or a restore of the database alone, loses the shorter history |
| A series per process, each in its own row | Exact, but each restart adds rows, and a reader that expects one row for a day and offer breaks |
| A second column for the series | 0.4.0's sum, or a user who deletes the column, would miscount silently |
| **A series per process, listed in the cell `revision`** | One row. 0.4.0's sum refuses it, so head office upgrades first |

Counts cannot show a repeated redemption. After "A is redeemed, export, restore, A is reported" and "B is redeemed, export, restore, A is reported",
the exports are equal unless they identify coupons, and the bills differ. The store cannot know beforehand which events a restore will lose, so every export needs identities.

Coupon codes would tell head office which customer redeemed. Each redemption therefore has 66 bits of a hash that is keyed with the store's secret. An offline print has
an unkeyed one, because a moved terminal reports it in two stores. They take 12 bytes each, so only the last 35 days and 262,144 events have them, and earlier exports supply older ones.
A row is split when its cell would exceed Excel's limit. With 1,000 redemptions a day in each of 12,000 stores, the chance that any two of a store's year collide is about 1e-5.

## What an export reads

Each event in the journal carries its counts, with series and day. An export adds them without loading the learner or the decisions, and a restart adds the same ones.
Replaying the decisions in the export would have had to reproduce the running store's days and offers exactly, or two exports of one revision would conflict.

The first version allocated a tuple and a list for each print. A decision with its outcome took 11.4 to 12.0 µs against 0.4.0's 9.4 to 9.7. With one cached tuple for each offer it takes
10.3, 10.6 and 6.4 against 9.4, 10.0 and 6.4 (60 offers, 10% redeemed, thread CPU time, alternating runs on a shared machine).

## The sum

A temporary SQLite file holds each series' latest revision, and the sums above 200,000 keys. Memory has a page cache of 128 MiB, one part of a file, and one store's year.
A store's day whose text was seen before is not parsed again.

| Input, 60 offers with 3 fingerprints a row | Time | Peak memory |
|---|---|---|
| 21,900 files of two days each: 60 stores for a year, 258 MB | 23 s | 180 MB |
| 365 files with all earlier days: one store for a year, 329 MB | 2.6 s | 79 MB |
| 438,000 files of two days with two offers: 1,200 stores for a year, summed to 876,000 rows, on busy cores | 122 s | 294 MB |

By extrapolation, a year of 12,000 stores takes 75 minutes on one core in the first form, and about 7 hours in the second, which has 4 TB. Neither was run at that size.
