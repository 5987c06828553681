# Withdrawals, and catalogues that share their offers

## Problem

The offer state of 0.4.0 described every offer that a store may serve, without regard to the catalogue that the store had. That made it large (K507), and it
could not tell a wider filter from a narrower one, because it held only a hash (K546). The core also encoded, decoded and compared the whole catalogue for each
segment, and kept a copy for each (K503, K504).

## What a store receives

| Option | Result |
|---|---|
| The old state in parts | A pause waits for all parts, and a changed hash still withholds |
| A state for each store, from its profile | Exact and small, but no notice is shared, and the core's work is stores times offers |
| A log of withdrawals in the replicated state | Needs the finalization, and a request would have to name a position, which splits the groups of holds |
| A difference in the old format, for stores of 0.4.0 too | They apply it to their last complete view, which can be older than the catalogue that they name. That would undo a shortened date |
| Rules relative to the store's catalogue, in pages that each hold by themselves | Chosen |

A rule states the new limits in full, and the store intersects them with its own. So a date that moves from local to absolute, or a tag that replaces a list,
withholds exactly what it withdraws. A long list of stores is split into ranges of IDs, and only the ranges that have lost a store are sent.

A replica that lacks the store's catalogue, as after its restart, sends the same rules relative to offers without limits. The pauses still come first.

Stores state the ability as catalogue format 3, and their position in `offer_state_tag`. A new field in `KnownSections` would have changed the key by which
a gateway of the other release renews holds.

Two mistakes that the design had at first:

- The first page of a new state replaced the earlier state, and so allowed what only its later pages withdrew. Pages now only restrict until the last one.
- A store that finished an outdated patch kept an offer that this patch had paused, and the next difference from that catalogue did not name it. It now adopts those pauses.

## What the core keeps

Each offer is encoded once per change, and once more as paused if it is limited to segments. A segment's catalogue is a list of references, so a base for patches
costs 48 bytes an offer for all segments together. Per segment there remain a join, a hash and a comparison by numpy. Large patches consist of separately deflated
chunks, which segments share.

A round spends at most 50 ms on groups that a change may have ended, the longest waiting first, and reports the others as unchanged. Workers of 0.4.0 understand that too.

## What remains

- Limiting an offer to a new list of 25,000 stores takes about 100 kB, because a store cannot skip to its range. Pauses and shorter lists precede it.
- A store's profile is sent whole, which is large only with about a hundred long tags.
- A store of 0.4.0 still withholds an offer whose filter was widened, until the patch arrives.
- It also needs a link that carries its whole state. Sending it the patch instead delayed recalls on better links ([N901](../bugs/n901-old-store-gets-no-offer-state.md)).
