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

## Through the agent

The 0.6 ms of a call is the standard library's HTTP client and server, and two cold wake-ups. The agent uses them so that
a store imports none of the coordinator's server code. It is far below what a checkout can notice, so it was
left alone.
