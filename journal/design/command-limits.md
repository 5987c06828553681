# What one command may cost

**Problem.** Every replica applies a command on its only thread, and again at each replay. After the
[crashing digest](../bugs/change-digest.md), `benchmarks/command_limits.py` ran every kind of change at its limit and in six orders.
No other sort or recursion was at fault, but linear work was too slow. At the documented 1,000,000 stores, an independent tester (a model)
had seen `set-budget` fail, and a restore that never became ready.

CPU seconds of the slowest single command, at 250,000 stores, 10,000 offers and 256 segments. One run each, on a loaded 2.1 GHz Xeon:

| Command | Before | After | What changed it |
|---|---|---|---|
| Enrol, rotate, move or set the budgets of all stores | 1.4 to 6.1 | 0.14 to 0.56 | Parts of 25,000 |
| Holdout with all offers: check, apply | 1.7, 2.9 | 0.09, 0.22 | A set for the offers' IDs, and the limit of 25,000 |
| Import with 256 segments on each offer: check, apply | 4.9, 1.9 | refused in 0.02 | A count of commas before decoding |
| Pause one offer | 0.10 | 0.015 | A revision per segment instead of clearing each store's tag |
| Revoke one token | 0.017 | 0.001 | No comparison of the catalogue with itself |
| A replica's report of its settings after a restore | 8.2 to 8.6 | 0.07 | Only what the copy adds, with ledgers in parts of 2,000 |
| The same, with changes in both epochs | 25 | 0.66 | The same |
| The restore's own work | 10 | 1.9 | One pass per store, which copies an account only if it differs |
| 32 resends that leave gaps | 0.14 at 4,000 gaps | 0.07 | At most 1,024 gaps. A year after a restore, a store was allowed 52,000 |

Two more findings had no symptom in the timings. A catalogue of 10,000 offers with 4-byte names has 8.3 MB, more than a store accepts in a
reply, so no recall would have arrived; it is now refused above 5 MiB. And a replica repeated its report after a timeout of the commit
without asking whether it had taken effect. The state now records each replica's last reported version.

**Options for a change of many stores**

| Option | Result |
|---|---|
| Keep it atomic, and lower the number of stores | My first plan, from a guess of 8 µs a store. The measured 6 to 24 µs give stalls of up to 3 s at 120,000 stores |
| Log it whole, and write it out over later commands | Decoding, validation and the digest are still about half of the work, and a backup could hold half a change. Not built |
| The replica splits it | API programs keep working, but a receipt then stands for several changes, which the restore's counting of gaps does not allow. Not built |
| The command line splits it, and the API refuses more | Chosen. Each part is an ordinary change, so the log, the conflicts and the restore need no new rule |

A part of 25,000 stores covers all 1,024 conflict stripes, so the receipt of one part is an exact base for the next. The price is that an import of more
stores is no longer all or none. It checks the limits on stores and segments first, and repeating it completes it. An interrupted
rotation is recognized from `tokens.sqlite`, whose newest token the cluster then lacks. Moves are sorted by their old segment, so that
renaming all 256 segments fits the limit after each part. An import that does not is refused before its first part.

**One-record changes.** The mirror decoded and rewrote its whole file, the estimator's inputs were recounted, and the command line fetched a
status and the whole settings. `StoreChangeCursor` now names the changed stores; code that raises `settings_revision` without naming any
causes a full pass, so forgetting it is slow but right. `settings.backup` grows by checksummed updates, and is rewritten every ten minutes.
Comparing accounts by identity needs no hook, but every upload and heartbeat changes them, so it was not built.
In a restored chain, each update still held all of `write_epochs`. After one rotation and one `set-budget` at 250,000 stores, a pause or a revocation
appended 31 MB on each replica and stopped it for 0.4 s. With only the changed entries, it appends 10 kB and stops it for 0.03 s.

**Still linear in the stores**, at 250,000: `finish-rotation --force` straight after a rotation 0.9 s, a step back of the time 0.5 s,
loading a snapshot 0.8 s, and the first and each tenth minute's refresh of the estimator's inputs. A late copy that alone has a change of every store
must go in one command, because two replicas' parts could interleave and leave the older value: 7 s. A chain from 0.3.0 reads
all stores for each enrolment until `set-budget` has recorded a default.

**On three replicas** with 250,000 stores, sharing three cores (`benchmarks.admin_commands`, one run, with the writing of `store.toml` files disabled):
the longest wait of a store was 0.05 s in a change of one record, 0.7 s in `set-budget`, and 1.0 s in an import, a rotation or a listing of all stores.
The restore took 27 s, and the cluster was ready 9 s later. A run that did write the files saw waits of 14 s and 9 s during the imports, on a host
that other work had overloaded; I did not find their cause.

## A late copy that changes every store

One `ReportSettings` with 250,000 stores stopped every replica for 4 to 7 s. Plain parts are wrong: a newer copy that agrees with the backup
on a store omits it, and an older copy's part then changes that store between the newer one's plan and its last command.

Each `ReportSettingsPart` now raises a counter, and every part and last command takes effect only at the counter and the change position of its plan. Whoever
logs the first part finishes, and the other plans again. The parts write true values of the copy, but only the last command records its changes as included,
so an abandoned report is repeated. The holdout's members stay in the last command, with its offers.

Every random restore history compares the result with merging the whole copy. Forty random interleavings passed even without the counter, so a directed test
covers it. With the stores gone from the last command, it still took 1.1 to 1.5 s: it compared 19 fields of each of 10,000 offers, although they were equal.

## Bounds of the server

| Limit | Value |
|---|---|
| Request body of a store, of an operator | 128 KiB, 32 MiB with at most 500,000 commas, within 60 s |
| Headers | 16 KiB, within 30 s |
| Waiting requests per token and ingress worker | 8 |
| Load above which a worker drops connection attempts | A lag of its TLS thread of 30 ms (some) to 100 ms (all); 900 active connections; 2,000 waiting requests with heartbeats, or its window without |
| Held downloads | 900 s; one per store and ingress worker; 75% of the workers' file limits, beyond which stores poll |
| Offers in an increment, in the catalogue | 1,000, 10,000 |
| Size of the catalogue, in MessagePack | 5 MiB |
| Stores, segments, gateways | 250,000, 256, 64 |
| Stores in one change, and so in a holdout | 25,000. The commands split a larger change into parts, each of which is atomic |
| Length of an ID | 64 characters |
| Retained per store | 2 merged grants, 64 unmerged grants, 64 gaps and one more per resend up to 1,024; after a restore, the digests of 32 sequence numbers |
| Evidence rows for the estimator | 400,000 |
| Operator command IDs remembered for retries | 1,000 |
