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

## From the checks of 0.5.0's fixes

- Three aggregator replicas were frozen for 75 s just after their start. The two that resumed stayed blocked, once.
- `status` exits with 0 while masked merges stall, and `stores list` shows a store as active while a missing terminal stops its sharing.
- An import of over 25,000 stores checks its consequences part by part.
- A seal under a stale ledger at a period's boundary. Forks with caps, holdouts or three replicas.
- A 3.6 MB flyer failed over 2 Mbit/s between replicas. A gateway's round trip above 1 s may pin its window at 2.
- A weekend offer printed half of its cap with Sunday closed. Gains may ignore caps. A rise after the first day may be taken for the slope of keys.
- Expired offline codes may be billed. A Node.js terminal with an unwritable `statePath` may stay missing.
- A separate click 0.9 s after Pause resumes the offer. In a text column, the format `000\ 000` loses its space.
- Users' files keep trusting a replaced authority, and the manual's restart loop cannot install certificates after their expiry.
