# Keeping outcomes out of everything that a store sends

## Problem

The noise protects an increment's values. Every other observable must be independent of outcomes and eligibility, also
through crashes, full disks and restores. These channels were found by walking through the client's state, one field at a
time. None was found by a measurement.

| Design that looks natural | Leak | Chosen instead |
|---|---|---|
| Report the learner's checkout rate | It counts only checkouts with an eligible offer | A separate counter of calls |
| Commit when an outcome arrives | The decisions that survive a crash depend on outcome times | Snapshots on a fixed 0.9 s grid |
| Save the time with every commit | A late outcome causes a commit. After a reboot with a wrong clock, the schedule resumes from that time | Its own fixed interval. The first version had this leak |
| Find a shared decision through the table of open decisions | Eviction by count depends on how many checkouts had an eligible offer | Shared decisions have their own index |
| Send as soon as the seal is committed | The sampler's running time depends on the noise | A time chosen before the draw, rounded up to a grid if it is missed |
| Treat a blocked offer as ineligible | None, but the store pays budget for increments of zeros | The planner sees it as paused. The blocklist is public |

## A contribution released twice

A clone conflicts with its original only if both use the same sequence number for the same decisions. If the original's
sequence n is refused, for example for budget, and it keeps its later decisions for n + 1, a clone can release them
under n and both are granted. Any final refusal therefore makes all unreleased shared decisions local-only.

## Budget renewal

| Option | Failure |
|---|---|
| The wall clock | A jump creates budget |
| The coordinator's period index | The coordinator creates budget |
| The earlier of the two | Head office often runs the stores' time server too |
| **Monotonic time only** | Chosen. Time while the machine is off does not count, so such a store renews late |

The store's periods and the coordinator's start at different times. Taking the larger of the two period costs at every
reply would block a store for a whole period whenever its own period starts first. The ledger's cost is adopted only when
its lifetime cost is ahead, and otherwise just caps what is left.

## New epochs

A store that does not know about a restore reserves its next sequence number first. If grants had to ascend, its resends
would then be refused and acknowledged data lost. One option was an epoch field in the reservation. The coordinator lets
resends fill gaps instead, which needs no extra round trip. A gap makes `merged_sequence` useless as a watermark, so the
store skips a resend only if `merged_count` equals it.

## Bugs found by tests

- The status reported an acknowledgement about a millisecond before decisions used its view, and indefinitely on a full
  disk. The fault tests' state machine found it. Both are now published after the commit.
- `is_budget_exhausted` meant that nothing was left, but the planner stops at 40% of an increment's cost.

## Redemption-only terminals

Not a privacy matter, but the same windows cause it. If only redemptions are reported, the learner sees a rate of 100% until
the first window closes, which can be days. Always waiting for the window would delay every store's learning by 30 s. Outcomes
are held only while over a quarter of the last two blocks of decisions have none.

## Every channel

| Channel | Why it is closed |
|---|---|
| Which checkouts are shared | That is decided before eligibility is read. An ineligible customer contributes (0, 0), and is charged |
| Match levels | A run that names a level treats every other customer as ineligible. The store joins such a run only if a checkout has had `match_levels`, which is public |
| The seal's time | The planner sees no outcome. A redemption counts if it was reported before the seal. An agent waits fixed times for silent terminals, and discards the increment if one stays silent. It never waits for their reports, which have their own connection |
| Metadata | Values have a fixed width, the digest is salted, times are rounded to 10 s and the checkout rate to powers of √2 |
| Tags, store IDs and local dates | The operator sets them, and they pause an offer before the planner sees it. A checkout that names such an offer names an unknown one |
| Other coupons on a shared decision's receipt | They follow the view, not the learner, and have no cap |
| Caps | Use is never reported, only the rounded checkout rate. Shared decisions have their own reserve, which counts ineligible customers too. Leases are renewed by the number of checkouts |
| Held downloads | The coordinator chooses when one ends, so the next step waits for the snapshot schedule |
| Crashes | Shared decisions are saved in whole snapshots, on a fixed schedule. Outcomes are also appended on a fixed grid, by a thread that no request waits for. A decision that only that thread has saved is private after the restart |
| Running time | Noise is drawn in advance, in blocks. Background steps make the same calls for all outcomes, and are padded to multiples of at least 50 ms, or 100 ms after a view |

## Seals and terminals

A redemption enters an increment only if the agent has it at the seal, so the agent seals 10 s late. It does not seal while
a terminal has been silent for 5 s, nor for 60 s after that terminal returns or the agent restarts with unsealed decisions.
It stops waiting 30 minutes after the last of them became silent, and at most 60 after the first. They are then missing
(`missing-terminals.txt`), and the seal is later by the longest outcome window, at most 2 days. If one has still not returned, that increment
is discarded at no cost in budget, because it may lack redemptions. Later increments take the terminal to be switched off.
A terminal without `state_path` never returns, because each start has a new ID. So give each one a `state_path`, or close it before it ends.
Those 60 minutes count the agent's running time across restarts, in `seal-hold.txt`, so an agent that restarts often still seals.
A terminal that was closed is not awaited, even if it has a backlog.
`terminals.txt` in the state directory lists the others.

These times are fixed, because the time of a seal must depend on no outcome. For the same reason, a terminal's refreshes and
its departure never wait for its reports. Reports that arrive later reach only the store's own learner.
