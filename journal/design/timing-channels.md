# Timing channels

## Problem

The client hid the running time of the sampler and the learner by padding each step. A step that overran its padding showed
by how many multiples. On an overloaded host that is the normal case, and the overrun grows with the secret-dependent work.
The audit had measured ε = 2.0 for the real client once. With 64 audit processes on two cores, the leak appears at once:

| Case, 600 trials per input | Padding alone (95% confidence) | Now (99.9%) |
|---|---|---|
| A coin makes OpenDP 21 times slower | 0.94 | 0 |
| One redemption costs the learner more Newton steps | 0.91 | 0 |

The noised values already spend the whole budget, so these come on top of the claim.

## The sampler

| Option | Result |
|---|---|
| Longer padding, or a coarser grid after an overrun | The overrun itself is still one visible bit, and it delays the first uploads |
| Discard a draw that misses its deadline | Large noise is discarded more often, which breaks the guarantee for the values instead |
| Pad by CPU time | Immune to overload, but burns the padding on every seal, holding the GIL |
| OpenDP's `make_geometric` with bounds, which is meant to run in constant time | Clamps to the bounds, which does not fit the servers' sums modulo 2³² |
| A fixed-width sampler of our own | Constant time, but not exact and not a reviewed library |
| Draw at the plan's start, at the cost that the view suggests | The coordinator can change the cost until the seal |
| **Draw at a cost of 1 nanoepsilon, and rescale** | Chosen |

Only the last was built. If G is geometric with the ratio q, then G // c is geometric with the ratio q^c, and a difference of
two geometrics is discrete Laplace. OpenDP's own `sample_geometric_exp_fast` ends with the same division. Costs are integers, so
one pool serves every cost exactly, and it can be drawn before the store has contacted anybody. It takes two draws per value.

- A seal lost its padding of 30 ms plus 1 ms per offer. Rescaling 32 values takes under 0.5 ms.
- A server padded each value to 60 µs. It now spends about 22 µs per value, in another thread and ahead of the request.
- Opening a client takes 6 ms longer, and starting a server 0.18 s.
- The duration of a whole block can still be seen, such as by a coordinator that drains the aggregator's pool. One draw is a
  512th of it, or a 16,384th. The case `block-time` gives the adversary that duration exactly and finds nothing. With blocks of
  one draw it finds the leak.
- A pool in memory is duplicated by a snapshot of a running virtual machine. Taking draws in order would then add equal noise to
  two different increments. Each seal therefore picks a random subset, with fresh entropy from the kernel.

## The learner

| Dependence on a secret | Change | Cost |
|---|---|---|
| Newton's method stopped at convergence, after 1 to 12 steps | The client repeats the converged step, which gives the same bits, so the simulator keeps its early exit | A refresh at 60 offers went from 0.65 to 1.8 ms |
| | At most 4 steps instead of 12 | Back to 1.0 ms. Local-only regret is equal within 0.3% on 31 workloads, and oracle-prior regret on 7 |
| The change alarm and the outlier search returned early | The client runs both to the end | Included above |
| A refresh was due by the count of decisions, which omits a customer with no eligible offer | It is due by the count of checkouts | None |
| The learner was saved only if an outcome had changed it | It is saved every minute | An idle store writes a few kilobytes a minute |
| A late outcome caused a commit in an idle store | Every snapshot within 0.9 s of a request commits | One row |

`test_running_time.py` compares the sequence of calls in a refresh for different outcomes. A count of bytecode instructions was
too strict: it differed by up to 10 in 8,950, from branches that only assign.

A second thread for the learner was rejected again. The network thread would still wait for its lock and for the GIL.

## The audit

- Waiting for a machine to overrun made the old cases unreliable in both directions. The `-unpadded` cases remove the padding
  and fsync, which shows more than any overrun can. The planted cases differ from them only in the dependence.
- Four Newton steps left the planted learner a signal of 0.35 ms, and 1,200 trials gave a bound of 0. A prior under which a
  redemption lengthens four refreshes in a row, the shortest gap as the feature, and no fsync raised it to 2.0.
- A timing case used to fail only above ε = 1. It now fails at any positive bound.

## Closing outcome windows

The [second review](privacy-review.md#second-review) bounded this work at four blocks per snapshot and left it to the padding.
It still looped over the unanswered decisions that were due, and rewrote their blocks. The case `window-time-unpadded` lets one
redemption decide whether 4,096 later decisions get a window of 100 s or of a day.

| | Gap between two requests | Bound on ε, 1,200 trials per input |
|---|---|---|
| A loop over the due decisions | 1.7 or 5.8 ms. The docs said that they differ by 1 to 2 ms | 4.71 |
| Watermarks | Equal | 0 |

| Option | Result |
|---|---|
| A random delay before each request | Bounds one observation. The coordinator can repeat it with every view at no cost in budget, so the bounds add up without limit. Not built |
| No private work shortly before a request | On one thread all work precedes some request. The coordinator can keep requests continuous, and an overloaded host stalls for seconds. Not built |
| A few windows per checkout, in the caller's thread | Slows decisions, and the closed decisions still change their rows. Not built |
| One watermark for the store | The simplest. But one long window makes each scan cover up to 3,000,000 entries, an estimated 40 ms under the decision lock. The coordinator could use that to exhaust the padding. Not built |
| A second process | 12,000 more processes. Not built |
| **A watermark per block, and array operations over 16 blocks** | Chosen |

A window is closed if its deadline is below its block's watermark, so closing changes no entry and no row. The watermarks are
saved with the learner, whose counts they describe, and a restart closes the later windows again. That needs elapsed time
never to resume before a save of the learner, so the time is now saved with it.

A block used to list the offers that it served, so its size and the work per block depended on them. Entries now hold a
two-byte code. The catalogue's own numbers would have been simpler, but a restore can assign them again.

A scan of 16 blocks takes 150 µs at 60 offers. Whether all or no windows close, on one offer or on all, changes that by at most
1.2 ± 1.1 µs. At 10,000 offers it takes 10.5 ms, with no difference at a resolution of 0.2 ms. A first comparison in a fixed
order showed 0.7 ms there, which shuffled and paired runs did not.

| Version, run on one core at the same time as the old client | Decision plus outcome | Background CPU time, warm |
|---|---|---|
| With helper methods on the decision path, and a scan every 4 s | +6% | +75 µs/s |
| Also without a running count of entries, the floor of each deadline and an enum look-up; a scan every 10 s | 3.77 against 3.79 µs | +16 µs/s |

The price is that a closed window reaches the learner up to 12 s later, which matters only if terminals report just redemptions.
A forked store with a stub view also has 0.26 MiB more private memory on Python 3.11 (5.56 against 5.29 MiB). Scans cause 0.1 MiB
of that, and the rest was not isolated. Running a scan in the fleet's preload saved only 0.03 MiB, and was not kept.

### Other channels closed with it

| Channel | Change |
|---|---|
| SQLite checkpointed after 256 pages, with two fsyncs. Outcomes write pages, so they chose the step that took those milliseconds. No review had listed it | A checkpoint every 30 s. The first commit after one syncs the log's header, so that commit is forced in the same step |
| Eviction saved the learner at a time that depended on how many checkouts had an offer | It waits for the regular save |
| Blocks filled at a rate that depended on eligibility | A checkout without an offer has an entry |
| After a refresh, `list.index` took longer for a leader in a later column, up to 10,000 comparisons | `argmax` |

## What remains

A commit takes 15 to 30 µs longer for each block that took an outcome, and an adversary with exact durations would see that. A
fixed-size journal of outcomes would hide it until the journal is compacted, which writes the same rows all at once. Filler rows
would only approximate a real row's pages, and add to the disk traffic of 12,000 stores. Neither was built.
docs/privacy.md lists the smaller effects.
