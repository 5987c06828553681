# Totals, rollbacks and slow decisions with levels

An independent tester (a model) found these by following docs/flyer.md with real agents, and by running a client through 8 to 60 weekly flyers.

## Daily exports could not be summed

The manual asked for daily exports. Each has its own day in part, so any two were refused as different. The error said to keep the later
one, which after a wipe dropped 7,086 of 7,089 prints. A copy from which a spreadsheet had removed the store ID's leading zeros doubled the bill.

| Option | Result |
|---|---|
| Take the larger counts | Wrong after a wipe, where the two parts must be added, and after a withdrawal |
| A series for each start of the process | Exact even after a machine's rollback, but every restart adds rows for the same day and offer |
| **A series for each day, and a new one when the copy detector fires** | One row for each day and offer in normal use |

The column `revision` has the series' random ID and its number of events. The sum takes each series' highest number. It keeps no rows, so it reads
the files a second time if a later revision replaces an earlier one. A rollback that the copy detector cannot see continues the series, and the shorter history of that day is lost.

With 5,000 new offers a week, 22 of 2,398 redemptions had no offer ID, because only 10,000 retired offers kept their codes. Now 40,000 do.
The same happened to all coupons of a terminal whose backlog reached a wiped agent before its first view. A block now keeps those offers' IDs.

## Decisions of up to 107 ms after each refresh

The first checkout with each level sorted all pairs of offer and level in Python. That exceeds a terminal's timeout of 50 ms, so the levels decided
which checkouts were withdrawn, and for how long the background thread waited for the lock. The two orders now hold only their best 512 pairs, which NumPy selects.
Building all 8 levels in the refresh was not tried: unused levels would fill the head of the order that each decision scans.

| Thread CPU time, ms | 600 offers | 2,000 | 10,000 |
|---|---|---|---|
| A level's first decision, before | 3 to 18 | 7 to 50 | 32 to 107 |
| After | 1.0 to 1.2 | 0.9 to 1.8 | 3.0 to 3.8 |
| A terminal's ranking under the lock, before; after | 0.9; 0.8 | 3.1; 2.7 | 39; 14 |

At 60 offers, a decision with 40 matches took 1.58, 1.66 and 1.63 times one without before, and 1.76, 1.66 and 1.55 after, in alternating runs.

## A burst of outcomes stretched the refresh

Once the refresh ran outside the lock, a loop of `record_outcome` took the GIL after each NumPy call. At 60 offers a refresh then took 13 to 300 ms
instead of 7 to 11, against a padding of 50 ms. Only checkouts had a limit. Reports now wait after 200 too, outside the lock, so that they block no checkout.

## Release 0.3.0 called a newer state damaged

`store.sqlite3` still had version 4, so 0.3.0 failed on a payload and reported damage, whose documented recovery discards the state. The version is now 5.
That release also ignored `recalls.backup` for its unknown fields, and then served recalled offers from `store.toml`. The file now has only the fields of 0.3.0.
