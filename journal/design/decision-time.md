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

With 60 offers, a decision plus outcome was first measured at 35% more than 0.3.0's, and a profile showed no hot spot. Part of that may be the learner's state: a change of the
leader costs about 30,000 instructions, and its frequency was between 0.03 and 0.7 per decision in different runs. The counts below are therefore from callgrind, on the caller's thread,
with a real client whose refreshes and plans are stopped. *Settled*: one offer is redeemed at 10% and keeps the lead. *Exploring*: none is redeemed. A repeat differs by about 50 instructions.

| Instructions per pair, CPython 3.11.7 | Settled | Exploring |
|---|---|---|
| 0.3.0 | 41,300 | 78,500 |
| Before | 52,000 | 81,100 |
| Only `__slots__` in `Decider`, whose 51 attributes exceed CPython's 30 shared keys | -2,620 | -2,610 |
| Only `read_uptime_s` as a `partial`, without a Python frame | -1,340 | -880 |
| Only a comparison instead of `max` for the cost | -1,200 | -1,080 |
| Only `entries.extend` and a bound `pack`, instead of `+=` on a field of a `Struct` | -730 | -700 |
| Only `False` first in the two checks of a boolean | -240 | -180 |
| **All five** | **46,300** | **75,300** |
| Not kept: `gc=False` for `Traffic`, whose stores stay unspecialized | -90 | -20 |
| Not kept: skip `max(block)` if a block's maximum cannot fall. A refresh's calls would then depend on the indexes | -130 | -1,460 |

| Three processes on one core, with refreshes and plans | Median thread CPU µs of three runs, sorted |
|---|---|
| 0.3.0 | 6.4, 6.5, 10.8 |
| Before | 8.1, 8.1, 9.1 |
| Now | 7.0, 7.1, 10.5 |

**A settled store still executes 12% more instructions than 0.3.0, down from 26%.** An exploring one executes 4% fewer.
Half of the instructions are the interpreter's loop, so bytecodes show where the time went. These are from before the changes, which remove few bytecodes but expensive ones:

| Bytecodes per pair | 0.3.0 | Before | What was added |
|---|---|---|---|
| `Decider`, without `_draw_shared_decision` | 199 | 317 | Two journal events, and tests for caps, levels, payloads and a running refresh |
| `OpenDecisions`, `DailyTotals` | 138 | 192 | The level and the daily totals |
| The clock | 30 | 56 | A reading for every outcome. 0.3.0 read it only for a redemption |
| `StoreLearner`, `check_checkout` | 28 | 71 | Levels, quotas and refreshes outside the lock |

What stands in the way: the events are what survives a crash, and each stores its time. Deriving them or the totals from the blocks on the background thread would make its work depend on outcomes.
`acquire` and `release` instead of `with` could leave the lock held after a `KeyboardInterrupt`. The rest is about 28 Python calls, and merging those would repeat their logic in `select_offers` and the replay.

## Through the agent

The target is 250 µs. `http.client` sent a request's head and body separately, and both ends parsed headers with the `email` package. A terminal now writes
once, and both ends recognize the usual heads with regular expressions. Every other head still goes to the standard library, which a fuzz test compares with them.

| Three runs each, in turn, at 1,000 checkouts a second | p50 µs | p99 µs |
|---|---|---|
| `bf9e9830` | 593, 636, 632 | 1,167, 1,321, 1,049 |
| `4739d7ba` | 324, 336, 335 | 869, 592, 725 |

A second pass changed three more things. Five agents and terminals took turns of 100 checkouts on two loaded cores:

| p50 µs, three runs of 1,500 checkouts | |
|---|---|
| Before | 339, 371, 370 |
| Only the headers in a dictionary, instead of six scans of an `email.Message` | 333, 313, 288 |
| Only the coupon's check digit from 5 parity masks, instead of 19 steps | 327, 316, 300 |
| Only the terminal: no generator for the deadline, no enum look-up, `astuple` for the reply | 302, 326, 367 |
| All three, with the library's changes | 286, 297, 275 |

The single rows do not resolve their gains: the check digit saves 1.8 µs with warm caches, yet its row is up to 70 µs lower. So processes differ by about as much as the changes.
A repeat on a busier host, with two processes of each version, gave 482 to 575 µs before and 442 to 541 after: 8% less on average, and less in all six pairs.
A terminal also entered `suppress` for each eligible offer. Checking 30 IDs went from 16.4 to 3.7 µs.

**That missed the target.** A bare round trip between two Python processes takes 60 to 100 µs after such a sleep, and the decision itself 45 µs on cold caches. The rest is spread over
about thirty calls. A parser in C, such as `httptools`, would be one more compiled dependency of each store, and was not tried.

## A third pass

With cold caches, time follows the number of distinct mechanisms on the path. Removing one at a time, in turns of 100 checkouts on two loaded cores, showed where it is:

| p50 µs, one run of 2,400 checkouts | |
|---|---|
| The starting point, which had the agent's changes below | 342 |
| Without waking the thread that sends reports. I expected this to matter most | 344 |
| Without a timeout on the agent's socket | 337 |
| Without the terminal's peek for a closed connection | 324 |
| With a constant decision | 264 |
| A bare echo between two Python processes | 44 |

| Kept | Gain in p50, of about 365 µs |
|---|---|
| The agent encodes a block's tags once, reads its instance ID once, and uses `Struct` for `NamedTuple` | 15 to 27 |
| No peek: an `ioctl`, and a `recv` that raised an exception in each checkout | 16, in each of three pairs |
| The socket's timeout is set only if it is off by 1 ms, and constant headers are formatted once | About 10 together, by subtraction. Single runs did not resolve them |
| All | 364-370 to 317-319 |

Without the peek, the first checkout after the agent's death is sent and then withdrawn, which costs one report. `select.select` fails above descriptor 1,023, and eventlet removes `select.poll`.
On a quiet host the agent now takes 224 to 266 µs, so the target holds in some runs only.

In the library, separate branches for keyless checkouts saved 1,530 of 46,350 instructions, and an f-string for `str` 120. That is 9% above 0.3.0's 40,960.
**The count understates the regression:** with the background threads running, the loop takes 10.0 µs against 6.7. The rest is not isolated. It is not the scenario with matches
that shares the store, since the time is 9.4 to 10.3 µs without it. The journal's thread and more changes of the leader are the candidates.

40 matches take 1.9 to 2.4 times a plain decision with 60 offers, and 2.4 to 2.7 with 600. With 600, a profile puts most of the excess in the scan for the first matching pair and in
sampling all offers' levels in every 32nd checkout. Neither was changed.
