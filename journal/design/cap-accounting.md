# Both bounds of a cap

[caps.md](caps.md) proves the upper bound. Independent testers (models) then found twenty ways in which a funded offer printed too little, and two in
which it printed too much. No checker had a lower bound. Quota and use were kept in several places, each with its own expiry, and a round could be dropped.

## Invariant

**Each granted print is usable by a store that serves the offer, or was used, or is forfeited in one of the ways below.** The sum is at most the cap.

| Where a print is | Why it stays usable | How it is forfeited |
|---|---|---|
| In a round | A released round belongs for good to the store's holder at that time. It stays through retirements, size limits, a later holder and a restore. A store without a claim gives its part back | The holder's state is lost. The round is younger than the restored backup, or its store had no claim in it. Beyond the size limits, its offers have ended or it is 90 days old |
| In a store's row | One row has the quota, the use and the period. The cursor passes a tranche only with its quota. The row outlasts a retirement by 85 days, and the grant by 90 | The state is lost or copied. A restore comes while the offer is retired, and its tranche was fetched then. The operator confirms, or is warned of, a change with the number of prints |
| In a lease | `close` returns it, and so does a withdrawal | A crash: an eighth of the quota or one print, and only of an active offer |
| Not granted yet | The schedule is for what is left, and asks only the offer's own stores | A restore without its settings, by `--forfeit` |

Stores still report no use. `tests/client/cap_model.py` draws histories and checks both bounds on the real planner, state machine and clients.
With 13 fixes undone one at a time, its 28 histories found 11. They missed silence measured over the whole chain, and the coordinator's part of `time correct`,
which have their own tests. The model was changed three times after it had missed undone fixes, so that count is not held out.

## Options

| Problem | Rejected | Why |
|---|---|---|
| Wiped and closed stores | Log each fetch, and reclaim what is unfetched | A log entry for each store and round. Worse, ownership would no longer be monotone: a restore could serve a round that the lost history had given to another store |
| Corrected tags | A store returns a quota that it has never leased | It needs a report, a revocation in rounds and batched regrants. Before the start, a new `offer_id` does the same, so the change is refused with that remedy |
| Evicted rounds | Cumulative quotas | 16 bytes for each store and offer: 1.2 GB at 120,000 stores and 600 offers |
| Late claims | Every store always claims | Built first. It added a request and a random ID to every chain without caps, and 25 tests of request sequences failed. A view now says whether the chain has claims |
| A shared lease beside a lease of one print | No shared decisions below a quota of 16 | That is the usual size in a large chain. The one print goes to the shared side for 100 checkouts after a plan names the offer |
| Leases and the pace | A lease of at least one print | Built first, because a lease that follows the schedule unblocks many offers at once, which shows in the running time. It [lost a print every night](../bugs/n401-nightly-power-off.md). The schedule's limit now rises on a public grid |
| A trailing field in the logged holder | `omit_defaults` | msgspec ignores it for arrays, so 0.4.0 would have refused the record. It is a new command |

## Costs

- **Small quotas print slowly in a burst:** an eighth in each slot of 0.9 s.
- A store with a small quota of an offer without an end syncs in every slot with a checkout. With an end, it syncs at most 100 times as often as an even pace needs,
  and at least as often as before. A renewal writes 40 bytes for each listed offer, where it wrote 89 and the ID for each listed or retired one.
- A new catalogue rewrites 210 bytes for each offer with a quota, also for those that retired in the last 85 days.
- Shared decisions get a new lease one step later.
- The limit on rounds is soft. A round takes a byte a store, so 200 rounds a day of offers that last a week would keep 190 MB at 120,000 stores.
- In a chain with caps, a store logs a claim about once an hour.
- The limit on a print quota's lead lowered the median delivery of one-week offers with late reports from 0.82 to 0.77, and changed the value lost by -0.6 to 0.5 points
  (`python -m benchmarks.cap_delivery --max-lead 10`). On the same chains 0.4.0, with the simulator's own schedule, delivered 0.83. Its published 0.97 was for other chains, of 1,000 stores.

## What cannot be fixed

**An old disk of a single replica (K417).** Take two histories that share the old disk. In one the replica only restarted, and a store is offline. In the other it granted a round
to that store, and then lost it. Until the store connects, the replica and all other stores have the same states in both. The first history must grant, or one closed store would
stop every cap after each restart. So the second grants too. A delay after a start only narrows the window. Once the store connects, its witness stops the cluster,
and in the next epoch it ignores what repeats its own grants.

**A machine's snapshot, while it is offline (K436).** It equals a reboot after the snapshot's time, and an offline store must print after a reboot.

**Late redemptions (K410)** were not attempted again. [pacing.md](pacing.md) has the attempts.

## An independent check of the two proofs

An independent tester (a model) found the proof for K417 **unsound**: it assumes that one store can receive a round before any other learns of it. A fix to try: release a round only
after a majority of the stores hold its witness, and after a start, grant only once a majority has reported. The proof for K436 holds only if no state survives outside the snapshot,
such as a terminal's. Both stay open bugs.
