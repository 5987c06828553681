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

## What remains

The ranking, the number of rows in a commit, evictions and the checkout's own calls still vary by microseconds. Only a second
process on its own core would remove that. The [second review](privacy-review.md#second-review) found two larger channels.
