# The per-customer filter

## Problem

The store's ledger summed the costs of all increments, as if every customer were in each. At ε = 1 a store uploaded once.
The filter charges each key only for the increments that hold it. What had to be decided was where keys live, what happens
when they are lost, and how a copy of the state is recognized.

## Where the charges live

| Option | Result |
|---|---|
| Bloom filter | Holds one bit per key, but costs differ between increments |
| Counting Bloom filter of fixed size | About 4 MB for 350,000 keys at 1% false positives, touched at random, so every store pays it: 48 GB for a fleet of 12,000. Estimated, not built |
| Sorted 32-bit hashes with costs; one appended row per increment | Chosen. 12 bytes of memory per key and 4 of disk per charge, so a quiet store pays nothing. At 350,000 keys, 0.008% of new customers collide |

The first merge sorted everything again: 16 ms per seal at 350,000 keys, close to a step's padding of 20 ms. Inserting by
binary search takes 4 ms. Hashing and the look-up add up to 3 µs to a keyed decision, on a loaded machine.

## Restored directories

A restored directory released the same decisions with new noise, 12 times when the coordinator had no ledger.

| Option | Result |
|---|---|
| Shared decisions never outlive the process | Safe against any disk copy. But a plan that waits days for redemptions never finishes in a store that reboots nightly, so such stores would report nothing |
| Save the noise with the decisions | Equal noise on different subsets of decisions can be subtracted away. Worse than the fault |
| The database file's inode | Survives `cp backup store.sqlite3` |
| A marker file's inode and change time, replaced at each seal | Chosen. No copy of files can set a change time, and a database restored alone names a deleted marker. The new marker is created before the commit and the old one deleted after it, so a crash never looks like a copy |

A snapshot of the file system carries the marker. For it the ledger remains, and any store drops its unreleased decisions
when the epoch changes, since the ledger may then be incomplete.

A copy has also lost the keys charged since. Ending its budget outright would be safe against a lying coordinator, but one
recursive `chown` across the chain would then end all sharing for good, and a wipe cannot be recognized anyway. So a copy
trusts the ledger if the epoch is unchanged, and ends its budget otherwise.

Release 0.1.0 has no marker, so its unreleased shared decisions become local-only at the upgrade.

## Finding foreign grants

The release compared the ledger's highest digest, and took the larger of the two lifetime costs. Both miss cases: a store's
own sealed cost hides an equal foreign one, and a foreign grant can lie below an own sequence number. That was harmless
for one shared account, and is not when the two increments hold different keys. The store now tracks the part of the
ledger's total that it can explain, and charges the rest to everybody.

Wrong first version: a restored store charged the foreign cost to its old, expired period, then renewed at once, and a
regular paid twice in the original's new period. A foreign grant now restarts the period. For a similar reason a period
starts at its renewal and not on a grid: the coordinator could otherwise delay one renewal until just before the next.

## Rules that depend on earlier offers

"Never the same coupon twice" cost a median loss of 3.2, because one outcome changes the private offers of many others, and
so their later eligibility.

| Option | Result |
|---|---|
| A second list that binds only private decisions | Safe, but shared decisions break the rule |
| Such a checkout takes its shared decision and contributes (0, 0) | Safe, but returning customers dilute the counts, and the contributing share is known only through heavy noise |
| `is_private=True`: the checkout is skipped | Chosen. The flag becomes public, so it must follow from visits alone |

## Keyless checkouts

An increment takes them for 12 hours from the first. A restart ends that span, because a reboot can hide its downtime.
Ten keyless visits within the span are still guessed in 200 of 200 trials: without a key the store cannot tell them apart.

## Stores on the release

They cannot decode the new model, and show an error only after a refused request. Refusing everything would keep recalls
from them, and serving everything would tell them nothing. They get a view when their catalogue is outdated, and otherwise
a refusal that asks for the upgrade. While refused they seal nothing, which also saves their customers' budgets.

## Audit

The table in `docs/privacy.md` is from commit `82ec6c1`, with the new learner. These cases ran only at `54dbfd7`, with the
filter and the earlier learner, at their default trials: `repeat-customer` 0.55, `dishonest-coordinator` 0.75,
`dishonest-aggregator` 0.78, `sampler-time-unpadded` and `block-time` 0. Planted: `private-upload` 3.65, `low-noise` 1.24,
`outcome-trigger` 2.96, `collusion` 2.90. No single run covered all cases; one takes about 50 minutes on three cores.

## Budgets, copies and restores as built

A lower ε or a longer period applies at once. A higher ε or a shorter period applies once the store has its new `store.toml`
and has restarted. Each download states the file's ε and period, and `stores list --condition budget-differs` names the stores
that have others. `write-configs` and `import` take from the coordinator only what is stricter than this directory's last
`set-budget`. A value that was edited in a file stays, unless `set-budget` is stricter.

| `reached_limit` in the status | Meaning |
|---|---|
| `keyless_account` | Only checkouts with a key still contribute |
| `increment_count` | The coordinator's limit per period, by default 2,000 |
| `all_customers` | Charges of unknown customers have spent every account |
| `key_capacity` | 4,000,000 charges in this period |

`is_budget_exhausted` means that a limit is reached. For `keyless_account`, it also needs under 10% of about the last 1,000 checkouts
to have an unspent key, which is too few for a plan. Each download has the flag. The store still gets views and learns
locally. `epsilon_spent` and `lifetime_epsilon` are the highest charge of one account.

Charged keys are kept for the period as keyed 32-bit hashes: 12 bytes of memory per key and 4 bytes of disk per charge.
A collision only excludes a customer. `fedbandit audit store.toml --json FILE` exports every sealed increment, with its
bytes and its number of keyless decisions.

An increment costs at least 0.05, or a tenth of the store's ε if that is less.

| Event | Effect |
|---|---|
| The state directory is copied or restored from files | Its unsealed shared decisions stay local, whatever the coordinator says. A marker file's inode and change time show the copy; `chown` and `chmod` look the same |
| Only `store.sqlite3` is lost | The accounts come from `charges.backup`, which is written after each grant and treated as a copy. The period restarts |
| The ledger shows a grant that this state did not request | Its customers are unknown, so every account is charged, and the period restarts. At the usual cost, sharing ends for that period |
| A clone has later grants than the pending increment | The increment is charged once if the coordinator repeats its grant. Otherwise all of the ledger's new grants count as the clone's |
| A copy's first reply shows a restored coordinator | Every account is spent for the period, also if ε is raised later. The copy of a state that never had a reply counts as a new state |
| A new state's first ledger may have lost grants in a restore | The same, until the operator confirms that the store is new |
| A copy of the coordinator's settings shows a lost grant that this state did not request | Every account is spent for the period |
| Upgrade from 0.1 | What the store had spent is charged to every account |
