# A restore trusted what nobody had witnessed

Four known issues of 0.3.0 had one cause: the lack of a record was taken as a fact.

**A change that no copy had.** The reply preceded `settings.backup` by up to 2 s, or for ever on an unwritable path. Each replica now
logs the position that its file has reached, and the reply waits up to 3 s for a majority and says `is_mirrored`. A new epoch serves only
after a majority has reported its copies, so one of them has the change. Refusing the change instead would block a recall on a full disk.
If every copy is deleted, nothing can help.

**A wiped store passed for a new one** if most copies were from before its first contact. From log format 5 on, no copy proves a store new.
`stores import` confirms the IDs that it adds and that `tokens.sqlite` never had; the operator confirms the others. The cost: a store that
was enrolled but never started needs `confirm-new` after every restore or forced start, and so does each later enrolment through the API.

**Two copies used one sequence number,** and the original's resend was taken as merged, or refused.

| Option | Result |
|---|---|
| Every store skips to the sequence bound after a restore | Tried before ([wipe and restore](k35-wipe-and-restore.md)): an increment sealed during the outage still collides |
| The coordinator refuses new grants below the bound | Each store with such an increment would lose it and its budget, at every restore |
| Identify an increment by its epoch and number | Bytes that were pending in two copies get two identities, and count twice |
| Keep digests | Chosen: 8 bytes for each of 32 numbers a store, only in a restored chain |

The second increment is charged and merged under the store's allowance. A number whose digests are not retained gets `conflict`.
The store also had to change: it skipped its resends up to the ledger's `merged_sequence`, although those could be the copy's. My first rule,
"unless the highest grant is foreign", failed in 3 of 90 random histories, because the store's own new reservation had become the highest.
It now skips only up to a digest that it recognizes. With the merge disabled, 33 of those histories lost an acknowledged increment; with both, none did.
The checkers no longer excuse such a loss.

They do excuse one more case of the stated limit: a snapshot that has missed its original's grants, and then continues from its
`charges.backup` alone.

An independent tester (a model) traced the violations that all checkers found in 21 of 90 histories of the new scenario:

| Cause | Change |
|---|---|
| The original reserved a new increment before its resends. Only their ledgers showed the snapshot's charges, and it then uploaded with 410 or 492 of its 380 milli-epsilon charged | A real double charge. A grant now counts only once no resend is left, so the check for an overdraft follows them |
| The original uploaded under a grant of the lost epoch, before any reply of the new one | The stated limit. The checkers leave out what a later epoch than that grant's gave to a copy |
| Two increments with one sequence number had an equal row, or a repeated grant's ledger showed a copy's resend | Errors of two checkers |

All checkers then passed 240 histories. With link faults and crashes, 2 of 123 more failed P1: a store had missed an acknowledgement, and after the restore
its upload was refused as `conflict`. To the store that increment was never saved, so the checkers excuse it unless it was sent as a resend. 240 of those then passed.
A run of real processes with only restores and copies found a last error of a checker. It expected a wiped store that had waited for a new period to have charged the cost of
grants that no ledger had.

**An interrupted import** had recorded its tokens, so its repetition confirmed no store, and kept the files of a lost enrolment. `tokens.sqlite` now
lists the tokens that no file has held. A store with only such tokens is confirmed before its first file is written. The same list names the stores that an interrupted rotation has not reached.

**A lost masked resend was acknowledged** inside the range that the aggregator had merged from a store's lowest ranges. Only that range's ends now count as
known. A counted increment inside it is refused too, and stays in the totals.

**Tests.** `tests/admin/test_recovery.py`, `tests/coordinator/test_restore_limits.py`, `tests/coordinator/test_reused_sequences.py`,
`tests/faults/test_state_machines.py`.
