# Decision time

## Problem

A decision plus its outcome must take at most half the time of the fastest peer, with persistence and synchronization
running, and stay under 1 ms at p99.9. docs/client.md has the current figures.

## What the time is made of

In a loop without the background thread, the whole call pair took 4.6 µs, of which 1.5 µs was the learner's two index
updates. The rest is a lock, a clock reading, the ID's formatting and parsing, and about fifteen Python calls. The same
benchmark gave 8.4 µs against river's 39 in one run and 4.8 against 24.8 in the next, on a shared machine: the ratio
is stable and the absolute time is not. The path was not tuned further.

## Choices

| Option | Why not, or why |
|---|---|
| An object for each open decision | Over 100 bytes each, or 300 MB for a month of a large store. Blocks of byte arrays take 6 bytes |
| A row for each decision | `sqlite3` releases the GIL for each statement. Against a busy caller, getting it back takes the 5 ms switch interval, so the writer would fall behind for good |
| Blocks of a fixed size | The same, at one row per 256 decisions and 200,000 decisions/s. A block is closed when it is saved, so a commit writes about one row at any rate |
| A random ID for each decision | A system call each. One random prefix per block and an index is as unique |

The first three are estimates; only the chosen design was built.

OpenDP and SQLite run without the GIL and outside the decision lock. The lock is held for the snapshot and for the
learner's refresh after a view, which gives the maximum of 1.8 ms. A caller that wakes while the background thread runs
Python code also waits for the GIL: with one upload a second, 600 times a real store's limit, that puts p99.9 from the
wake-up at 1.4 ms.

## 10,000 offers

While a store explores, most decisions change the leader, and each change made three passes over all offers. The indexes are now also kept in blocks of the
square root of their number, padded to equal sizes so that a refresh's time shows no column. A decision plus outcome went from 320-490 µs to 23-47 µs on
a loaded core, and is unchanged with 60 offers.

## Against 0.3.0

With 60 offers, in processes that share one core, a decision plus outcome takes 8.8 to 10.6 µs against 0.3.0's 6.6 to 8.0: **about 35% more.** The profile has no
hot spot. The event journal adds two objects and a reading of the clock, and the daily totals, match levels and caps add a call or a test each. It was left alone.

## Through the agent

The target is 250 µs. `http.client` sent a request's head and body separately, and both ends parsed headers with the `email` package. A terminal now writes
once, and both ends recognize the usual heads with regular expressions. Every other head still goes to the standard library, which a fuzz test compares with them.

| Three runs each, in turn, at 1,000 checkouts a second | p50 µs | p99 µs |
|---|---|---|
| `bf9e9830` | 593, 636, 632 | 1,167, 1,321, 1,049 |
| `4739d7ba` | 324, 336, 335 | 869, 592, 725 |

**The target is missed.** A bare round trip between two Python processes takes 60 to 100 µs after such a sleep, and the decision itself 45 µs on cold caches. The rest is spread over
about thirty calls. A parser in C, such as `httptools`, would be one more compiled dependency of each store, and was not tried.
