# Fast restores and bounded state

## Problem

Stores now upload many times, and three parts of 0.1.0 assumed that they do so once.

- After a restore, the coordinator replayed one batch per round: 55 s for 1,720. No cohort closed meanwhile.
- A store resent one increment per two rounds, and a masked one also went through a batch to be reported as used: about five a
  second. With `--seed 28004 --stores 44 --duration 270 --privacy distributed --restores`, 11 of 44 stores had not finished
  after 120 s. A repeat on `d316d5e` failed in the same way.
- The aggregator kept every batch and seed, and a store kept every sealed increment in memory.

## Replay and resends

| Option | Result |
|---|---|
| Read ahead over one connection, and commit up to 500 rows in a round | 35 s instead of 55. Each read still waited for the aggregator's own round |
| Close new cohorts during the replay | Not built. Batches have one order, so a new one cannot be merged before the old ones |
| Several requests of one store at once | Not built. The client has one request in flight, which the padding of its steps relies on |
| Remember the digests of replayed batches, and acknowledge their resends | Not built. The set grows with the backup's age |
| **Read 500 kB of batches per request, and merge them in one round** | Chosen |
| **Resend 32 increments per request, as one command** | Chosen |

An increment that any epoch acknowledged is in a stored batch. Once the replay has ended, its resend therefore needs only
its charge. The store's word suffices: one that lies loses its own increment. This also keeps a dishonest aggregator from
getting a new draw of the coordinator's noise for a resend by denying its batch.

A resend applies all grants before all merges, because each grant evicts merged grants and their acknowledgements. 32 is half
of the unmerged grants that an account retains.

With the same seed, and the run ending after that restore as the failing one did, one run each on four busy cores:

| Variant | From the restore's round until every store had settled |
|---|---|
| Neither change | Not within the timeout, 22 violations |
| Ranges, with one increment per resend | 70 s |
| 32 increments per resend, with one batch per request | 120 s, of which 102 s until the first masked acknowledgement |
| Both | 15 s |
| Both, with `--checkpoint-rows 500`, so that the replay skips to a checkpoint | 23 s |

The unchanged command passed twice, but both times its 270 s ended before that round. Seeds 31001 to 31004 passed with 189 faults:
three narrowed to restores and the faults around them, and one with all kinds.

The first version read 33 resends ahead, one more than a reply can settle. Every other request then carried one increment.

## Bounding the aggregator

It keeps batches for restores, and seeds so that none is unmasked twice.

| Option | Why not |
|---|---|
| Delete batches after a fixed time | An older backup would lose acknowledged increments |
| Delete what the last backup holds | The same for any earlier backup, and no bound without backups |
| Keep them on disk | The state is replicated as a snapshot, so the files would need their own replication |
| Let the aggregator add up old batches | It cannot read the memos |
| Expire seeds by a time in the envelope | Pending envelopes of 0.1.0 have none, and a store's clock can be wrong |
| **A checkpoint of the totals in a memo, and one watermark per store** | Chosen |

The interval is the size of the evidence table, so the retained batches can fill it. They take 175 to 410 bytes of memory per row,
with three offers and with one per increment, which is at most 330 MB.

[An earlier entry](secure-aggregation.md#what-identifies-a-used-increment) rejected watermarks, because a sequence number can
be reused. That objection is to acknowledging by watermark. Here a watermark only refuses, and resends never reach the
aggregator. It keeps the hash of its own seed, since that increment can still be pending at its store.

The totals count from the first checkpoint, because a state of 0.1.0 does not say which part of its totals was masked. The batches before
it are never deleted, so a backup of 0.1.0 replays them and then skips.

A skip resets the chain of memos, after which a dishonest aggregator could substitute one more unused memo. Only an epoch's
first merge after the batches of 0.1.0 may therefore skip. A backup of 0.1.0 still allows two substitutions, one on each side.

What is given up, only for a backup from before the retained batches: the deleted batches give totals but no evidence rows,
and a store that is also wiped is refused until its sequence numbers pass the watermark.

## Bounding the store

The uploader holds the pending increment and at most 64 resends, and reads the others from its database in pages. It reads before it
adopts a ledger, so an unreadable table fails that request and changes nothing. A start still scans the table, to check
the checksums and count the acknowledgements. The file keeps growing, because the audit and a restore need every increment.

## Resends in a new epoch

A restore or a forced start begins a higher epoch. Each store then sends its acknowledged increments to `/v4/resend`, in
order and byte for byte, and the coordinator merges and charges those that it lacks. A store sends a refused one to the next epoch.
A request stops at a sequence number that was granted to other bytes, so that the reply's ledger shows the grant of the store's clone.
Both increments count, since the coordinator tells them apart by their digests. If it has not retained those, it answers `conflict`.

The bytes have already left the store, so a resend is charged to the period that it names, but obeys neither the upload interval
nor a limit. The same holds for a reservation that an earlier epoch had granted. Each store has an *allowance* of such grants:
one per upload interval that logged time has skipped since the backup, plus one per restore, or its number of merged increments
while a copy of the settings shows missing ones. The coordinator cannot verify a resend, so a modified client can exceed the
coordinator's limits by its allowance. That costs no other store any privacy.

Evidence is never dated after logged time. If most clocks are behind during a resend, it regains its own time as logged time catches up.

`grant_before_restore` in the ledger says that a restore may have lost grants, and names the highest known one. A store whose state is new,
or has a copy, then continues above `sequence_bound`, so that its sequence numbers differ from the lost ones.

An offer that the backup lacks is counted, but stays out of the catalogue until it is added again. Beyond 100 such offers
per store or 2,000 per chain, uploads are `too_early` until then.
