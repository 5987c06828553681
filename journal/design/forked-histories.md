# Two histories of one epoch (K571, K573)

## Problem

A single replica that is rolled back numbers its new changes like those that it has lost. So does a deposed leader whose uncommitted entry a forced start keeps.
Restores compared `(epoch, count)`, kept the longer history, and dropped the other without a word.

## Options

| Option | Result |
|---|---|
| Only refuse changes once a witness shows the rollback | Done, but changes before the first witness still fork |
| A hash chain in the state and in the witness | Not built. It detects more, but merges nothing, and needs a new format and a lookup in the path of every block |
| Give one history a pseudo-epoch, and merge it as a late copy | Not built. The first epoch records no writes, the number can collide, and the older history can arrive second |
| Replay the other history's commands | Pages and the API leave no command, and the trail hides secrets |
| **Find the fork by the trail's command IDs. Take from the trail *which* fields each side wrote and when, and the values from its copy** | Chosen. It needs no new format |

The result is an ordinary copy that includes the state's changes, so a replica plans it before logging, and it needs no new rule. The missing changes get new numbers in the present epoch and
keep their IDs, times and users. A second merge therefore finds nothing missing. Recorded commands without a copy are repeated, unless a later change has set the same field; those are named.

A change without an effect in its own history still counts, because "pause" must win over an earlier "resume" of the other. A rotation never wins over a revocation.
An entry that lists only its first 1,000 stores claims the unlisted ones for the same fields, but a listed write of the other side goes first.

1,500 random pairs of histories ended with the settings of one cluster that got all changes in order.

## What it does not do

- Order is by logged time, so a wrong clock on one side can reverse two changes of one field.
- If the rollback goes to before a restore, the numbers do not collide, and the lost epoch wins a field that both have set. A clock cannot be trusted across a restore, so the restore names that change instead, or [repeats it](deferred-recalls.md) if it is a recall.
- Witnesses still compare counts and positions. A rollback that has caught up in both before any store connects is seen only by `status`, through `changes.sqlite`.
