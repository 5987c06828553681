# Tags, local dates, payloads and totals

## Problem

A weekly flyer starts at each store's midnight, has offers for stores with a deli, has text to print, and is billed by prints and redemptions.
The only limit was a store's one segment, which also pools its evidence, and dates were one instant for the whole chain.

## Where a store's zone and tags live

| Option | Result |
|---|---|
| In `store.toml` | A change needs a new file and a restart in the store. The coordinator cannot refuse a misspelled tag, or know who serves an offer |
| A catalogue for each combination | 20 tags give nearly one catalogue, patch and group of held downloads for each store |
| Lists of members in the shared catalogue | Each enrolment changes every store's catalogue, and a tag takes 15 kB with 120,000 stores |
| **In the account, sent in the personal part of a view** | One shared catalogue. A change ends only that store's held download |

The receiver filters a catalogue as it decodes it. Everything after it, including the planner, the recall file and terminals, sees ordinary
paused offers and absolute dates. The filter's inputs are public, so shared decisions reveal nothing new. One function also serves a store without a
profile and one of 0.3.0: no tags, and the dates that hold in every zone.

The offer state has a 6-byte hash of an offer's tags, store IDs and local dates. A store withholds an offer whose hash differs until the
catalogue arrives. The lists themselves would delay a recall by up to 25,000 IDs.

## Local dates

Only stores and the command line read the time zone database. Replicas can have different versions of it, and would then record different results.
Reports need the span in which any store serves an offer, so an import logs the range of its zones' offsets. With the world's range instead, a
flyer in the United States would count as served 19 hours before its first print.

## Estimates

The estimator's trust compares how often an offer appears in a panel with the members' draws for it. An offer of 100 tagged stores then looked
forged, and all of its rows were dropped (`test_offer_of_few_tagged_stores_keeps_its_weight_only_with_their_share`). The state now derives
each such offer's share of every segment. Recorded runs keep it, so a later change of tags changes no finished day.
The gain takes a store's leader as the best offer that it serves, with independent limits. Exact combinations would need each store's offers in each run.

## Totals

Counts are saved in the snapshot that saves their decisions, and the journal's replay passes through the same calls, so they inherit exactly-once.
A row for each day would be rewritten with every snapshot, at 15 kB for 600 offers, and a row for each day and offer gives 240,000 rows to load.
So a snapshot writes only the counts since the last save of the learner, which adds them to their days' rows.
A terminal dates its reports by the agent's time, because its own clock may be wrong and a backlog can be days old.

Overlapping exports are resolved by a revision: [bugs/store-side-of-flyers.md](../bugs/store-side-of-flyers.md).

## Match levels in offline decisions

The level is part of an offline decision's ID, like its offer. As a field of the report, it would be missing when another terminal reports the
outcome first, and exactly the redeemed coupons would get the wrong level. A ranking has the ranks of all pairs of offer and level, which are shorter than scores.
Payloads are sent only when their hash changes: a checkout waits for the ranking after each new model, and 600 payloads are about 120 kB.

A decision with 40 matches may take twice as long as one without. Selection first scanned the offers by an upper bound on their scores, and read about 50
of 60, because an upper-confidence learner keeps the indexes close. It now scans the best pairs of offer and level, exactly sorted, up to the first that the customer has.
Ratios of a decision plus its outcome, in alternating blocks of 1,000 on a busy machine, with lifts of 1, 2, 4 and 8 and a mean rate of 2%:

| Selection | 60 offers | 600 offers |
|---|---|---|
| Offers by their bound | 2.08 | 2.41 |
| Sorted pairs | 2.01 | 1.20 |
| Also no check for new levels once a pair beats their bound | 1.81, 1.86 | 1.12 |

The last row gave 1.97 to 2.01 when it was measured again, after other changes to the learner and under more load. With a customer key, or
with 50 customers instead of 1,000, it then gave 1.81 to 1.88. Checking the 40 entries takes 1.7 µs. At a redemption rate of 25%, the first two rows have 2.5 to 2.6 at 60 offers, because each redemption moves the offer's pairs.

## Wrong guesses

- New fields with defaults seemed to leave old encodings unchanged. msgspec gives a struct of 16 or more fields a three-byte header even when it omits
  them, so the 16th field of `Offer` changed the digests of released logs and every catalogue's tag. `encode_catalogue` and `compute_change_digest` now
  encode dictionaries, which takes 7 ms instead of 1.5 ms for 10,000 offers.
- A new field of `Offer` also added a group to `write_epochs` when an old log was replayed. Those groups now depend on the log's format.
- A restore that repeats `changes.sqlite` rebuilt each enrolment without its profiles. The test on a real cluster passed, because it found a copy of the
  settings. The random histories of `test_restore_histories.py` failed.

## Left

- With 250,000 stores and the most tags, checking or applying a change of tags takes 0.4 to 0.5 s of the core (`python -m benchmarks.command_limits`).
- Trust uses an offer's present share for all of its rows, and does not check that a row's store has the tag.
- The demand for evidence does not know the shares.

## Each event in the totals

| Event | In the totals |
|---|---|
| A decision with an offer | One print, on the store's local day, or the UTC day without a time zone or a first view. From a reboot until the next view, the wall clock decides the day. A checkout that a terminal withdraws is none |
| Its first outcome, if redeemed | One redemption in the store that printed it, on the day of the report or of `coupons import`. None once the decision has expired |
| A redemption after 40,000 other offers have left the catalogue | An empty `offer_id`, or another offer's after 65,535 new ones |
| An offline terminal's events | On their own days, once they reach the agent. So export a day after its terminals have reconnected |
| A crash or a power cut | Nothing counts twice, and only what the store loses is missing. An export lacks the last 10 s of a running store, or of a crashed one until it restarts |
| A lost state directory | Keep the earlier files. What followed the last export is lost, and so are later redemptions of the lost decisions |
| A state directory restored from a backup | The same, and a redemption since the backup counts again if it is reported again. After the rollback of a whole machine, that day counts only the longer of its two histories |
