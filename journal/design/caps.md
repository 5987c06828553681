# Caps on prints and redemptions

A design. Nothing of it is built, and until it is, a cell in `print_cap` or `redemption_cap` is refused.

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

## Design

**Invariant: the prints of an offer, over all stores, terminals and epochs, never exceed the sum of its grants, and that never exceeds
the highest cap that it has had.** A quota is granted once and never returned, because a return would report its use.

1. **Tranches.** The catalogue gives a capped offer a list of tranches: (random ID, number of prints, weights' version). A new or raised
   cap appends one. A store's quota is its interval of the tranche: `floor(n * upper) - floor(n * lower)`, where `lower` and `upper` are
   the cumulative weights of the stores before and including it. So quotas sum to exactly `n`, and a cap below the number of stores works.
   The tranche's ID rotates the intervals, so that small caps reach different stores.
2. **Weights** are the public checkout rates of the stores that the offer's segments, tags and IDs select, frozen when the tranche is logged.
   Offers with the same limits share a version, so the core's work is one pass for each distinct limit, as for `served_shares`. A store's
   intervals go in the personal part of its view, beside its profile. The catalogue stays shared.
3. **New stores** get only later tranches. The first tranche is 80% of the cap, and the rest follows at half of the offer's life.
4. **A lower cap** withdraws only tranches that no view has carried. Otherwise the command says how much is already granted, and pauses the offer on request.
5. **Leases.** The store commits `leased`, with fsync, before decisions may use it: about a minute of demand ahead, for every capped offer,
   on the fixed grid of snapshots. A decision compares two integers in memory. A restart counts all of `leased` as used, unless `close()` recorded
   the exact count. A crash so wastes at most one lease. A store that cannot save stops printing capped offers when its lease ends.
6. **A wiped or restored store** cannot know its use, so it forfeits every tranche that is older than its state. Each tranche has the version of its
   first view, and a new state directory takes only those after its first view, unless the ledger shows that the store has never connected.
   The copy detector and the ledger already find restored directories. A running clone doubles its store's quota: a limit to state.
7. **Offline terminals** do not print capped offers in the first version. The ranking marks them. A later version can sub-lease fixed amounts.
8. **A restore of the coordinator** must not grant again. A tranche enters views only once a majority's `settings.backup` has it. After a restore that
   may have lost changes, no new tranche is logged for an older offer until the operator confirms the granted sum. Stores count by the tranche's ID,
   so one that is repeated from `changes.sqlite` needs its weights recorded too.
9. **Redemptions** use the same quotas, without leases: use is reported plus expected open redemptions. The price is
   `scale * max(0, 0.5 + (use - quota * elapsed share) / max(1, 0.05 * quota))`. Small caps overshot by 24% with 4 redemptions a store, so
   such a cap must be concentrated on fewer stores, with at least 50 each, which delivered 1.01.

## Privacy argument

The use of a quota is a secret, like an outcome. The claim is that no byte and no time that leaves a store depends on it.

| Channel | Why it is closed |
|---|---|
| Quotas | They are functions of the catalogue, the profiles and the rounded checkout rates, all public |
| Shared decisions | 5% of each quota is their reserve, with its own counter. It counts a planned decision *whether or not the customer is eligible*, and a withdrawal refunds nothing. So the counter is public, and the planner may stop at it. The unused part moves to the private counter at a fixed time, never the other way |
| Eligibility | An exhausted private counter is not treated as ineligibility for a shared decision. Otherwise one customer's outcome could change the counts of many others, and the sensitivity would no longer be 1 |
| Other coupons on a shared receipt | They come from the view's ranking without capped offers, or are charged to the reserve before eligibility is read. They compete with the shared coupon, so they must not read the private counter |
| The planner's catalogue | Exhaustion and the price change only the private ranking. They pause nothing in the catalogue, and so change no `KnownSections`, `offers_revision` or download |
| Leases | The row has a fixed size, and is written and synced on the grid whether or not it changed. No lease makes a commit due |
| Status, metrics, errors | None shows use. `coupons totals` does, outside ε |
| Forfeits | They follow from crashes and restores, which are public in the neighbour relation |

Tests: the non-interference test gets a small cap, so that the two histories exhaust it at different times. The privacy audit gets two planted leaks:
a shared decision that reads the private counter, and a reserve that skips ineligible customers. A fault checker sums the prints of all stores and terminals.

## Room in the formats

| Format | Change |
|---|---|
| `Offer` | `print_cap`, `redemption_cap` and the tranches, omitted by default. `encode_catalogue` keeps earlier tags, and `late_settings` gives each field a group |
| Catalogue format | `convert_catalogue` pauses a capped offer for 0.3.0, as it does a tagged one. Format 2 is unreleased, so it need not rise. `offers.initial` has no quota, so such an offer is withheld before the first view |
| `View`, `KnownSections` | A trailing field and its tag, like `profile` |
| `store.sqlite3` | One new section for leases |
| The agent's `Ranking` | A capped offer is left out of `offers` and `level_ranks` |
