# The memory and CPU time of one store process

## Problem

12,000 forked stores must fit in 64 GiB, or 5.5 MiB each with page tables, and in 32 cores at 2.5 decisions/s each. The
first complete client took 7.5 MiB of private memory and 3.5 ms of background CPU time per second.

All figures are means over 100 forked stores with 60 offers, against one real replica, in the first 15-40 s of a
campaign, on a loaded 32-core machine. Memory repeats to 0.1 MiB; CPU time varied by up to 1.7x with the machine's load.

## Memory

Comparing a store's private pages with those of a sibling that only sleeps gave, of 6.0 MiB: 2.6 MiB identical, 1.8 MiB
with at most 4 changed words, and 0.7 MiB of real data. The cost is reference counts on scattered objects, not state.

| Change | Private MiB | Kept |
|---|---|---|
| Imports, then `gc.freeze()` | 7.5 | |
| Run a throwaway store in the parent (decoders, regular expressions, specialized bytecode) | 6.2 | yes |
| Only fill the allocator's partly used pages | 7.4 | |
| Throwaway store and filled pages | 5.8 | yes |
| Also copy the 430 executed code objects to adjacent pages | 5.2 | yes |
| The same in `preload`, with a stub view in place of a real replica, and kept TLS connections | **5.6** | current |
| Current, with 1,982 attribute names interned before any import | 5.3 | no: needs a second interpreter start |
| Current, with `malloc`'s free chunks filled through ctypes as well | 5.4 | no: specific to glibc |
| Current, with the type attribute cache cleared, or ten times the filling | 5.7 | no |
| Current, with the fork hooks' code copied too | 0.05 less | no |
| `PYTHONMALLOC=malloc`, alone and with the throwaway store | 8.4 and 7.0 | no |

Wrong guesses: that allocations into half-empty pages were the main cost, and that `malloc` would keep a function's objects
together.

### In the fleet

The demo's stores 20 s into a real-time campaign, private MiB, without 0.25 MiB of page tables:

| Change | Python 3.11 | 3.12 | 3.13 |
|---|---|---|---|
| With `preload` | 6.04 | 5.00 | 5.39 |
| glibc's fast bins and thread cache off | 5.70 | | |
| The same with `-OO` | 5.76 | | |
| Every inherited object made immortal (PEP 683), alone | not possible | **2.79** | 3.04 |

On 3.11, 3.1 MiB of the private pages in the object arenas equal the parent's or differ in a few words: strings 1.2,
tuples 0.4, functions 0.4. Three ways to share them again were rejected without a trial. Kernel same-page merging is off
by default and is a setting of the whole host. Dropping pages that equal the parent's needs an atomic compare-and-drop,
which Python cannot do without risking a lost reference count. Mapping immutable objects as shared needs a private allocator.

**On Python 3.11, 12,000 stores do not fit in 64 GiB.** On 3.12 they do.

### Why memory rose after `baseline`

12,000 stores took 39 to 41 GiB where the tag `baseline` took 31 to 36, both on Python 3.12. It reproduces with 200 stores of
`fedbandit demo --replicas 1 --real-time --duration 75 --seed 0`, as the mean `Private_Dirty` of 40 stores after 72 s:

| Private MiB | Python 3.12, three alternating runs | Python 3.11, one run |
|---|---|---|
| `baseline` | 2.59, 2.66, 2.68 | 6.08 |
| Before the changes below | 3.27, 3.27, 3.16 | 6.94 |
| After them | **2.53, 2.51, 2.54** | 6.54 |

Nine tenths of the rise were in the small-object arenas, and nearly none of it was new pages. Comparing each private page
with the launcher's, block by block, showed where a store wrote:

- Into gaps between inherited objects, mostly in the size classes 32, 64 and 80. The gaps were filled with a fixed 3,000 objects
  for each class from 48 bytes, and before the last temporary store and the immortalization had left new ones.
- Into 48 pages of functions, for `func_version`, which the interpreter sets when it specializes a call. Code that runs once
  per store was specialized only in the child, because the launcher ran the copied code only once.
- Into the inline caches of the fleet's own code, which the temporary store did not run, so it was neither copied nor specialized.

With 120 stores after 20 s on Python 3.12, one run each:

| Variant | Private MiB |
|---|---|
| All three changes: gaps filled just before forking, three specializing runs, a `SimulatedStore` as the temporary store | **2.50** |
| Without the last filling of gaps | 2.89 |
| With one specializing run | 2.63 |
| With a bare `StoreClient` as the temporary store, and six runs | 2.86 |
| That, without copying the code | 3.10 |
| Only the filling, with 200 stores, where the start was about 3.05 | 3.00 |

The last row almost ended the idea of gaps: alone, it gains little. Its first version stopped at a run of adjacent addresses. In the
32-byte class, where the loop's own integers take blocks, it evidently never found one, and two launchers grew to 40 GiB each.
The loop now counts bytes by pool and has a limit. On Python 3.11, reference counts dominate, and memory is still above `baseline`.

### With the learner of cohorts

A store had grown to 4.4 MiB, and 12,000 no longer fitted. `perf record -e page-faults -d` names the function that first writes each page. Of about 1,130
pages, 282 were written by the interpreter's loop, 92 by `_Py_Instrument`, which marks each code object that has not run since the tracing, and 55 by
`_PyObject_InitializeDict`, which shrinks a class's shared keys for its first 30 instances.

| Change, with 40 stores | Pages |
|---|---|
| Copy only the code objects, also those that the temporary store does not run, and make 30 instances of each class (measured together) | 914 |
| The temporary store also uploads | Not measured by itself |

Private memory went from 4.4 to 3.7 MiB at the start, and is 4.1 MiB after 15 minutes. Page tables and mappings add 0.55 MiB. Of the rest, OpenSSL's
reference counts take about 60 pages, and the background thread's thread-local storage 22.

### Forking

One launcher slowed from 10 ms to over 100 ms per fork near 10,000 children, and had not finished after 5 minutes. It
was blocked in `anon_vma_fork`: all forks of a process share one lock for reverse mappings, and the host's memory monitor
held it while walking them. Twelve launchers of 1,000 stores each fork the fleet in under 45 s.

## CPU time

Each wake-up runs with cold caches, at several times its cost in a loop.

| Work | Before | Change | After |
|---|---|---|---|
| The planner's evaluation | 755 µs on every wake-up | At most once in 4 s, or after a view | 181 µs on average |
| A request | 8.3 ms, with a new TLS connection | Keep the connection if the next request is within 20 s | 3.3 ms on average, first handshake included |
| Bytes written | 5.2 kB/s | Save the time record every 30 s and with durable commits, not every second | 2.5 kB/s (a shorter run) |
| Background total, with a download every 5 s | 3.5 ms/s | All three | 1.5-1.8 ms/s |

The learner's state (3 kB) is saved once a minute. Each block of decisions keeps the states that the saved learner has
seen, and a restart replays the difference, so the decision path keeps no journal. SQLite uses 1 KiB pages and a
checkpoint every 256 pages: the defaults would keep a 4 MB log for each store, or 48 GB for the fleet.

## One background thread

Two threads per store and the main thread would be 36,000 tasks, above `pid_max`. With one, a request to a black-holed
replica would stop persistence for the length of its timeout. A thread for the duration of each request has the same
peak in a chain-wide outage. The transport instead blocks for 0.1 s at a time and calls back in between. This rules out
`HTTPConnection`; only `HTTPResponse` is used. DNS lookups still block.

## Timeouts

One fixed timeout cannot serve both a frozen replica on a fast link and a slow link. The timeout limits time without
progress, starts at 1 s, and grows with the measured TCP setup time.

| Scenario | Result |
|---|---|
| The first replica is frozen, on loopback | First view after 1.15 s |
| 64 kbit/s and 600 ms round trip, through a user-space relay | Reserve, upload and view in 2.7 s on a new connection, without a retry |
| A download of an unchanged view, with TCP and TLS | 2.5 kB on the wire; 5.8 kB with a catalogue of 60 offers and a model |

## The stores' niceness

With 12,000 stores on 32 cores and Python 3.11, the launchers' samples stalled for up to a minute. The guess was a store at
niceness 19 that holds its memory map's lock while the launcher reads its PSS. It was not confirmed: at niceness 5 the samples
stalled too, and the replicas starved. One run each, of 120 s and 100 s: 2,136 uploads in the first minute at 19, and 15 at 5.
It stays at 19, and the cause of the stall is open.

## Commits and checkpoints with the event journal

A store committed a snapshot every 0.9 s, although the event journal already saves each decision and outcome. Thread times inside 600
stores, on four shared Xeon cores with cold caches, gave 0.7 ms/s for those commits.

| Option | Verdict |
|---|---|
| Longer slots | No: the blocklist must apply within a second, and the planner runs in them |
| Commit only when public state has changed | No: the checkout count changes in every slot |
| Commit every 10 s while the journal is being written, and in each slot otherwise | Chosen. 4 commits in 20 s instead of 21, views included. Blocks written by a demo's store in 90 s fell from 1,116 to about 700 |
| Also a checkpoint every 5 minutes, and a durable commit every 30 s | Chosen. One fsync in place of three, and none if a view has just synced the log |
| Also save the learner once per second of its offer count, from 1 to 15 minutes | Chosen. With 600 offers it was half of all bytes |

One store with 600 offers and 2.5 checkouts a second, over 10 minutes against one replica, with both versions running at once:

| | GB a day to the disk | CPU ms/s |
|---|---|---|
| 0.3.0 | 1.69 | 4.0 |
| All three changes, and the new learner | 0.32 | 2.6 |

No other store uploaded, so it got few new models. A launch in a large chain writes more.

Whether a slot commits depends on the time, the checkout count and the journal's health, and on no outcome. The health is judged over two
slots, because one can be shorter than the journal's interval, and the length of a write would then decide.

The cost: after a crash, up to 10 s of shared decisions are private and missing from the checkout count. A store with a decision
log still commits in each slot, since a replay would repeat 10 s of events in a pipe. A terminal's reports count as written once the journal has them.

## Eligibility with 600 offers

When the leader was not eligible, a decision compared every eligible offer. It now tries the 16 best offers first, and keeps a bound on all
others. A decision plus outcome with 300 eligible offers, after 150,000 decisions, on a loaded Xeon core:

| µs | No list | A list | A set |
|---|---|---|---|
| Before | 14 | 74 | 49 |
| After | 14 | 56 | 29 |

What remains for a list is its conversion to a dictionary, and the check that each ID is a string.
