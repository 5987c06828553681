# Caps on prints and redemptions

docs/caps.md says what the product does. This file has the reasons. The pacing rule is in `learning/store/pacing.py`.
[cap-accounting.md](cap-accounting.md) has the changes of 0.5.0 to rounds, leases and markers.

## Problem

A manufacturer funds a fixed number of coupons. An offer that was funded for 1,000 prints was printed 44,809 times. The coordinator
cannot count prints: a store's count depends on its outcomes, through its ranking, and on eligibility and match levels.

## Options

Measured on a prototype with 600 stores; delivery is use over cap, as the median and the range of 16 offers.

| Option | Print cap | Redemption cap, 4-day delay | Why not |
|---|---|---|---|
| Pause on exact totals | 1.01 (1.00-1.05); 5.0 for a small cap | 1.29 | The totals are outside ε, and an offline store never pauses |
| A price in the view, from the model | 1.16 (0.64-1.93) | 0.96 (0.54-1.74) | No guarantee |
| A quota for each store | 1.00 (0.71-1.00) | 1.00 (0.82-1.04) | Spends the quota on the first customers |
| **A quota, and the store's own price** | 0.99 (0.70-1.00), 5.5% more value | 0.97 (0.80-1.01) | |

## Why a print cap holds

prints ≤ leases ≤ the quotas that holders received ≤ `offer_grants` ≤ the cap.

1. **Grants ≤ cap.** A round is checked against the caps when it is applied, and a cap below the grants is refused.
2. **Quotas ≤ grants.** A store's quota is `floor(scale * weight + offset)`, with a pseudorandom offset. The leader bisects for the scale
   and logs the exact sum. A round freezes the weights (a byte a store) and who takes part (a bit a store for each distinct limit).
3. **Each quota has one holder.** A state directory draws a holder ID, and a claim logs it before a reply carries a quota. A later holder
   gets only the rounds that were unreleased at its claim. The store adds a round once, because its cursor is in the record with the quotas.
4. **Leases ≤ quotas,** in every record. A record takes effect after its fsync and after the old marker's deletion. Its own marker is synced first, or a power loss could make it look like a copy. So the only record
   that passes as the original covers all prints.
5. **A restore** starts without rounds and holders, so nothing of the old epoch is served again. A round is released only once a majority's
   `settings.backup` has its totals. Grants stay suspended until the operator says whether those copies were current.
   If they were not, each offer stays suspended until its own [confirmation](../bugs/caps-lost-in-a-restore.md).

## What the first design had wrong

| First design | Problem | Built |
|---|---|---|
| Intervals of cumulative weights | A prefix sum for each limit and version: 480 kB each at 120,000 stores | Random rounding with one scale needs only the store's own weight |
| Tranches in the catalogue | Each one is a patch for every store, and a new tag for every confirmation | Rounds are outside it, so a recall is unchanged |
| "Never connected" from the ledger | Contacts are logged later, by ticks, and can be lost: unsafe. A lost first reply would forfeit everything | A logged claim of a holder ID, which also makes a cloned directory safe |
| The copy detector finds restores | Markers changed only at seals, so an old `store.sqlite3` in the same directory passed | Every lease has a new marker |
| Weights from increments | Most stores of a large chain upload rarely, and none has at a launch | Downloads report the rate's class. Early tranches are small |
| 80% at once | With unknown rates it is split evenly, and small stores cannot use their part | Five stages, until rates cover a day |
| A quota is never returned | With 3 of 12 enrolled stores running, three quarters were lost | What no holder has claimed is reclaimed at half of the life |
| A lease is written in every slot | An fsync each 0.9 s for ever | A renewal is due by the number of checkouts, which is public and bounds the prints of each offer |
| An ineligible customer wastes a print of the reserve | Runs that name a level plan 20 decisions for each print, which cost 10% of a cap in simulation | The private counter gets that print |
| A lower cap pauses on request | Offline stores could exceed it | It is refused |
| Only older offers wait after a restore | An offer that was added in the lost history looks new | All wait |

Rejected without building:

- **Resuming by itself after a restore.** Assuming that everything due until now was granted fails if a lost change moved an offer's end.
  The stores' cursors prove a loss, but an offline store can be the only witness. They are used only to refute the operator.
- **Catch-up rounds for each store that connects late.** Every round wakes every store.
- **Naming the holder in every request.** It takes all downloads off the core's columnar path. A request has only the cursor, which stores share.
  A reply says `lacks_quotas`, and the store then asks once with its holder.
- **Sub-leases for offline terminals.** A terminal has no copy detector, and its state file is optional.
- **Surviving `chmod` and `chown`** by the marker's birth time instead of its change time. A marker that a backup has linked or moved keeps its inode
  and birth time, so an old state would print its quota again, and release its shared decisions twice. Python also has no `statx`, and some file
  systems have no birth time. Excusing a changed mode or owner fails too: a restore can change those and reuse the inode, and `chown` to the same owner changes neither.
- **Charging a restart for the time since its last record,** against snapshots of the machine. It would tax every store that is off at night.

## Privacy argument

The use of a quota is a secret, like an outcome. No byte and no time that leaves a store depends on it.

| Channel | Why it is closed |
|---|---|
| Quotas, claims and cursors | They are functions of the catalogue, the profiles, contacts and the rounded checkout rates, all public. The holder ID is random |
| Shared decisions | Their reserve has its own counter and lease. It counts a planned decision *whether or not the customer is eligible*, and a withdrawal refunds nothing. So the counter is public, and the planner may stop at it. A planned decision that is not printed, and at last the unused part, move to the private quota, never the other way |
| Eligibility | An exhausted private quota is not ineligibility for a shared decision. Otherwise one customer could change the counts of many others |
| Other coupons on a shared receipt | They come from the view's ranking without the capped offers |
| The planner's catalogue | Exhaustion and the pace change only the private ranking. They pause nothing, and change no request or `offers_revision` |
| Leases | A record has a fixed size for each offer. It is due by the number of checkouts, a view, a start or a close. A lease's size depends on traffic and on the quota, not on its use |
| Running time | The renewal is vectorized. After a start, a grant, a reserve's end or a burst of checkouts, the ranking is rebuilt: unblocking 600 offers one by one took up to 58 ms, and only if they were used up. Other renewals unblock about 8 offers for each coupon on a receipt at most, at 0.1 ms each |
| Status, metrics, errors | None shows use. `coupons totals` does, outside ε |
| Forfeits | They follow from crashes and restores, which are public in the neighbour relation |

A redemption's effect on the pace is private like any outcome. The limit of shared decisions under a redemption cap uses the view's rate.

## Measurements

On a loaded machine. `python -m benchmarks.caps`, 120,000 stores and 600 offers; docs/caps.md has the case without limits. With
`--limits 600`: 18 rounds, 3.7 to 4.9 s of planning, 1 ms to apply, and 285 µs a store (477 before it skipped the rounds that omit the store).
One step took 0.11 s, which was a full garbage collection. Offsets of 24 bits tied, which left a remainder and cost a second round.

A decision and its outcome with 600 capped offers, alternately against none: 44.6, 43.4 and 47.3 µs against 37.1, 37.1 and 37.5.

Fault runs with 8 stores for 90 s had no violation:

| Seed | Options | Faults | Prints | Caps |
|---|---|---|---|---|
| 3611 | 3 replicas | 15 | 12,072 | 13,280 |
| 3612 | 3 replicas; only restores, wipes, clones, crashes, full disks and lost replies | 28 | 12,210 | 23,240 |
| 3613 | 1 replica, 2 gateways, restores, distributed privacy | 34 | 22,241 | 24,900 |

The first run had one capped offer for all stores. The agent's real clock made its rate 200 times the others', so it took 80% of the cap,
and hid any excess of theirs. It now has its own offer.

Delivery with real clients in virtual time: 10 stores with log-normal traffic that had never connected, no model, 7 days, three seeds. Four of
12 offers had a cap at 30% to 90% of their use without caps. Medians and ranges:

| Offers | Print caps | Redemption caps |
|---|---|---|
| With an end | 1.00 (0.78-1.00) | 0.84 (0.59-0.97) |
| Without an end, after 7 days | 0.77 (0.64-0.87) | 0.79 (0.37-0.92) |

Three cells miss 0.95. The causes are not isolated. Stores that learn alone disagree on the best offer, and one that prefers another
leaves its quota. Without an end, the whole cap is also split evenly before any rate is known, and nothing raises the pace. The next step
is to hold back most of such a cap until the stores have reported rates.

## Tranches, leases and pacing as built

The leader grants a cap in *tranches*. It splits each among the stores that serve the offer, by the checkout rates that they report.
A store that has been silent for three days longer than the median one gets none, and neither does a holdout whose fixed offers exclude it.
The first tranche comes up to two days before the start, once any store has connected.

| Offer | Granted |
|---|---|
| With an end, its own or the campaign's | 80% at once, and the rest at half of its life |
| The same, until 90% of the stores have a day of checkouts | 4% at once, and 15%, 40%, 80% and 100% at 1/64, 1/16, 1/4 and 1/2 of its life |
| Without an end | 80% at once, and the rest when every store has connected, or after 12 hours |

A tranche can come a third earlier, together with another offer's. With the last one, the quotas of stores that have never asked for them
go to the others. No other quota is ever returned.

A store commits a *lease* before it prints: 20 s of its checkouts and at least 8 prints, but at most the larger of 32 and an eighth of
the quota. It renews the lease with an fsync after half as many checkouts, or shrinks it to one print if those take over five minutes.
Shared decisions have their own reserve and lease.

| Event | Effect on a capped offer |
|---|---|
| An outage | The store prints what it has been granted |
| A crash or a power cut | The rest of both leases is lost. `close()` loses nothing |
| A full or failing disk | The store stops at the end of its lease |
| A wiped, restored, copied or new state directory; a `chown` or `chmod` of its files | It gets only later tranches. To give it some, raise the cap. While a copy runs beside its original, both can miss them |
| A terminal without its agent; `get_ranking()`; a store of 0.3.0 or without a view | The offer is left out |
| A higher cap | The schedule and the pace apply to the new total, so the difference can come late |
| The same `offer_id` with later dates | It is refused if the cap is wholly granted. Use a new ID for each flyer, or add the budgets |
| A lower cap | It is refused below what is granted. Pause the offer instead |
| An offer returns after its retirement | Its grants still count for 90 days, so give a new budget a new `offer_id` or a higher cap. Stores keep its quotas for 30 days |

At 120,000 stores and 600 offers with both caps, a round takes the leader 2 s in steps of at most 10 ms, and every replica 2 ms to apply.
A store's quotas take 76 µs and 3.5 kB (`python -m benchmarks.caps`, CPU time on one core of a busy AMD EPYC virtual machine).

A store multiplies a capped offer's score by a pace: 1 on an even schedule, down to 0 when it is far ahead, and up to 2 when it is just
short, or 4 without match levels. So the quota goes to the best matches. A redemption quota counts reported and expected redemptions, with a margin. An offer without
an end is not paced. Shared decisions may use 20% of a quota in the first half of the offer's life, or 3% without an end.
