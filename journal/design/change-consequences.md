# One list of a change's consequences

## Problem

Valid changes stopped offers or stranded quotas, and three interfaces each warned about other ones (K581). Several runs of one offer would be
a feature, so the right behaviour is a refusal that the operator can override.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where it is checked | In each client; in the state machine; in the replica before logging | Before logging. The API is covered, and old logs replay unchanged, so it needs no finalization. `checked_position` repeats the check if another change overtakes it |
| What a confirmation covers | Everything; the consequences that were shown | A form's box carries the digest of its list, so a stale tab confirms nothing new. `--confirm` covers everything, because a script cannot read a list |
| The refusal's code | A new code; `malformed` | `malformed`, because the command line of 0.4.0 cannot decode a new one |
| Local dates | The chain's range of offsets; each store's zone; the two outer zones | The outer zones and "no zone". The range includes both sides of daylight saving time, and would refuse a flyer for an hour after its start |

## Telling a deliberately earlier end from last week's file

Both move the end back. The end is deliberate if the start stays, and the change either names that start or is no whole row of a flyer (it lacks
`name` or `value`, as a form's edit does). A file with whole rows and no start column cannot be told from an old one, so it needs confirmation. Nor can a whole row whose end has
passed, unless nothing else in it differs and the file has an offer with time left. A campaign's end that is
over an hour back needs it too: a mistyped month would stop every offer, and "now" does the same job.

`--retire-missing` stays one step, unless the file serves nothing now, or schedules offers and starts none. That is another week's flyer, which would leave the stores without offers until then.

An import of stores is checked too, because a renamed segment or an emptied column of tags stops offers in the same way. Above 25,000 stores it is applied in parts, so the refusal
can come with the last part.

A first version reported an offer that ends before the next campaign's start as "outside the new dates", with a remedy that did not help. A future start now takes precedence.
