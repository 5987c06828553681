# A pause on a replica that knows of its rollback (K571)

## Problem

Two rules met: a pause is never refused, and a replica that knows of its rollback confirms nothing. The first fix kept only the second, and the tester's script could not run.

## Options

| Option | Result |
|---|---|
| Refuse, and name the forced start | The first fix. The operator has to remember the pause, and stores can print the offer between the start and the repetition |
| Only log it, and rely on the merge of the two histories | The old log can lack the offer, the store or the admin token. A later epoch wins over it, and a restore on another host never sees it |
| Only record it in `changes.sqlite` | The pages and the API have no such file |
| A file of pending recalls on the replica | Not built. A forced start on another replica would lack it |
| **Both log and record it** | Chosen |

The replica logs an authorized recall, and its reply has `is_deferred`. From cluster version 6 the recall may name IDs that the old log lacks, and its audit entry holds all of it. The command line drops its
ordinary record and writes one with a derived command ID, which the table `deferrals` marks. A restore applies those records last, and then the logged recalls under the same IDs, unless the trail has them. So a
record needs no clock, and a second restore repeats nothing. 0.4.0 names such a record as interrupted. If the present disk returns instead, `status` names the recall until a command of the same type has set its IDs.
Any other recall that a later epoch overrides is applied again in the same way. N1101 and N1102 in journal/bugs describe the first version's defects.

The command exits with 0, because the recall is durable and need not be repeated, as for a store that is offline. It prints only that the recall is not in effect.

## What it does not do

- A recall through the API or the pages is only in the rolled-back log and its `settings.backup`, and the merge orders it by logged time. An image whose clock is behind can lose against a later resume.
- Before cluster version 6, only a command with `changes.sqlite` can recall an ID that the old log lacks.
- A token that the old log lacks changes nothing.
