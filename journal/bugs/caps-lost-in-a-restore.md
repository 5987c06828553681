# A cap that a restore lost was granted twice

`resume-caps --forfeit` counted only the caps that were listed at that moment as granted. Whatever the operator repeated later looked
like new budget. With real clients and a cap of 30:

| The restore lost | Prints |
|---|---|
| The offer; its cap; the offer and its only store | 59 |
| A raise from 10; the return of a retired offer with a raise | 49 |

The cause is one: a forfeit was an event, but the doubt about the record lasts. It is now state (`CapConfirmations`), which
`settings.backup` carries through later restores. An offer gets grants again only after the operator has confirmed it for the last restore
that may have lost some. A confirmation names that restore's epoch, not the present one, so it does not cover a loss that a store proves later.

A cap could also be lowered below its lost grants before the forfeit, which then counted too little. That is refused until `resume-caps`.

| Option | Why not |
|---|---|
| Count every later cap as granted | A new flyer would never print, and nothing would say why |
| Refuse the import | It would also block the file's other rows, which can be recalls |
| Ask the stores what they hold | An offline, wiped or lost store can be the only witness |
| Grant to an offer that starts over three days after the restore | No round can have preceded those dates, but the lost offer can have had earlier ones. Stores keep quotas by ID, and a postponed offer printed 59 of 30 |
| Grant to an ID that first appears 90 days after the restore, as after a retirement | A store that was offline tells an archived offer by its new number, but a restore reuses numbers. `--later` ends the confirmations sooner anyway |

So nothing in the state proves that an offer began after a restore, and none gets grants without an operator. Instead the wait has a metric and an
alert, and `confirm-caps --new` releases one offer while the others wait for the replicas.

An independent test found one more case. `--later` checked only the offers that wait, and an ended offer does not wait. A lost flyer that was
imported again after its end thus stayed unconfirmed, and a later end granted its cap again: 78 prints of 40. `--later` now names such offers and is refused.
