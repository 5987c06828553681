# Every secret, and who can read it

Listed after K562 and K565, in which a value that was not treated as secret worked as a credential.

| Value | What it permits | Where it is | Replaced by |
|---|---|---|---|
| The admin token | Everything in the API | `admin.toml` | `token rotate` |
| Its hash | Deriving the viewer and metrics tokens | Backups, `settings.backup`, `changes.sqlite`, the replicated log | `token rotate` |
| A user's token or cookie | That role | With the user. The state has only hashes, which no route accepts | `users remove` |
| A store's token | Acting as that store | Its file, `tokens.sqlite`, and gateways' memory | `stores rotate-tokens` |
| Its hash | Before cluster version 6, the same through a registered gateway. Since then, only confirming a catalogue through one | Backups, and the API for admins | The same |
| A gateway's token and certificate | Relaying requests, and posing as its host | Its directory | `gateways remove`, `certificates rotate-authority` |
| `shared.key` | Stopping all stores with a witness | Replicas' directories | `certificates rotate-authority` |
| `cluster_id` | The same with a store's token, only on a replica without `shared.key` | Backups, `replica.toml`, etcd's environment | `certificates renew` ends its use |
| A replica's peer key | Joining the log, and stopping a single replica | Its directory | `certificates rotate-authority` |
| `ca.key` | All certificates, and `shared.key` | The deployment directory | The same |
| `memo_key`, the aggregator's token | Reading memos, and asking for batches | `replica.toml`, `link.toml` | Replacing the aggregator |

Viewers and editors can read none but their own. No command line has one, and the audit trail redacts all bytes. A genuine witness that a gateway has seen proves nothing against an intact log.

An admin can *create* credentials: users, gateways and stores' tokens. A removal does not undo those, so the manual says to read that user's changes.
