# Leads that nobody has reproduced

Independent testers and developers (all models) read these in the code, or saw them once.

## Gaps in the fault tests

- No fault corrects logged time.
- `check_outcomes_are_durable` allows 1 s, where the docs promise 0.25 s.
- `has_unknown_cost` excuses a renewing store for a copy's lost grant, but nothing checks that it paid a whole period instead.
- The test of copied damage does not check that the lagging replica recovers.

## Replication

- Never run: arm64.
- Once, with a paused leader and before a fix of the snapshots, only 32 uploads were acknowledged in 23 s.
- 14 s after slow reads, a worker with `allow_slow_handshakes` had four more descriptors than at its start.
- In 1 of 38 starts of three replicas, one refused connections, [probably after a port collision](bugs/k96-include-masked.md).

## Restores and imports

- Records in `changes.sqlite` have no checksum.
- `read_stores` accepts the Markdown separators `|-|-|` and `|---|:-:|` as stores, and the IDs `;2` and `2;;` in a single row.

## Clients

- An eligibility list that is long enough to cause a checkout's timeout could change an upload's exact counts.
- From Python 3.14 on, `Path.exists` is false for every `OSError`. The agent's token and the store's database use it.
- `examples/terminal.mjs` has no limit on its queue, and a blocked standard error may stall its checkouts.
- Once, a `customer_key` with a lone surrogate disconnected a Python terminal.

## Estimates and reports

- One run showed an ended offer at 36% for a pooled rate of 27.5%. [180 simulated runs](bugs/n-ended-offer-above-pooled-rate.md) did not.
- In `centralized`, the cycles' fit ignores the shocks' variance, and takes daily drift for cycles. The chain's estimator has the same line.
