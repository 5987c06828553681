# Users, sessions and the audit trail

## Problem

Tried as a marketing manager would, release 0.3.0 could change nothing without a terminal and the one admin token, and it
logged a price change without its author, offer or value.

## Users

A command carries the hash of its token, and the state machine checks the role again when it applies it. A change that
races with its author's removal therefore has no effect. An old log has no users, and replays as before.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Credential | One random token for pages, API and command line | Passwords need a slow hash on the core, resets and a second credential for scripts |
| Removal across restores | A record for each name, with the position of its last addition or removal. Copies merge by the highest position | A set of removed token hashes fails when a late copy adds an older token under a name that was removed since. The groups of `late_settings` would work, but need a case in four functions |
| A user's command line | `admin.toml` with the user's token. Its other fields are public | A separate format would need a second session class, and a list of the commands that accept it |
| Permissions | One table of grants, and a required column in the tables of routes. A change that is not listed needs an admin | A check in each handler cannot be tested for absence |

Only the admin token can replace the admin token, because an admin could otherwise keep access after a removal.

## Sessions

| Option | Why not, or why |
|---|---|
| A cookie signed with a key from the state (the first plan) | A backup and `changes.sqlite` hold that key, so a removed admin could forge anybody's session. Signing out would end nothing |
| The token itself in the cookie | It never expires, and also opens the API |
| Sessions in each replica's memory | They end with a change of replica |
| **The hash of a random cookie in the log** | Chosen. A sign-in costs one command |

The choice needs a quorum to sign in, and an outage is when an operator most wants the page. A replica without one
therefore keeps a session in memory, which only reads. Pages try a quorum read for 3 s, so that a removal applies at once
on a follower too, and then fall back to the last state.

A browser sends the credentials of `https://name:token@host/dashboard` only after a Basic challenge, and shows its own
dialog for a challenge that it cannot answer. No response serves both wall displays and the form. The pages of 0.3.0 keep the
challenge for a client without our cookie. `/` and the new pages lead to the form, which sets the cookie.

The limit on failed sign-ins is by address and name. By name alone, a stranger could lock a user out. The tokens have 192 bits, so
the API needs no such limit.

## The audit trail

Every change is planned as a `Plan` before it is written. An entry is the difference between each field of the plan and
the state's field of that name, so the gateways' changes, written at the same time, needed no code here. All `bytes` are
redacted, since every secret in the state is a hash.

| Storage | Why not, or why |
|---|---|
| The commands themselves | They lack the old values, hold token hashes, and one takes 1.5 MB for 25,000 stores |
| A file or SQLite table on each replica | Unbounded history, but a replica that joins from a snapshot lacks it, so it needs its own replication and restore |
| Compressed entries | Builds of zlib differ, so a retention by size would differ between replicas |
| Retention by age | One wrong clock would erase it |
| **Encoded entries in the state, bounded by count and bytes** | Chosen. Snapshots, backups and the copies of the settings carry it, and copies merge by position |

One budget of bytes would let 16 large flyers evict every price change. Each entry therefore keeps its first 512 bytes,
and only the rest shares the 16 MiB.

`python -m benchmarks.audit_trail`, CPU time on one core of a busy host, alternately, median (worst) of five:

| Change | Without an entry, ms | With it, ms | Entry |
|---|---|---|---|
| One price, full trail | 0.1 (0.2) | 0.9 (1.0) | 144 B |
| Budgets of 25,000 stores | 39 (65) | 53 (86) | 103 kB |
| 600 offers replaced | 1.8 (1.8) | 6.9 (7.1) | 114 kB |
| 2,000 offers replaced | 5.7 (6.1) | 22 (22) | 384 kB |
| The same, full trail | 10 (11) | 47 (47) | 384 kB |
| 10,000 offers replaced | 56 (79) | 121 (199) | 1,049 kB |

A full trail takes 30 MB in a snapshot and 38 MB of memory, and 11 (36) ms to encode. The first version took 87 ms for
2,000 offers, because it listed a struct's defaults for each offer and converted every field before it dropped any. It
also took 16 ms to find the new entries for `settings.backup`. Comparing the common prefix by identity takes 1.2 ms.

## Forms

A form holds the position of the state that it showed, which becomes the command's `base_position`. Its command ID is a
hash of all its fields. With a random ID alone, going back, correcting a value and saving would be answered as a repeat.
The edit form sends each field with the text that it showed, and only the edited ones are parsed: dates lose their
fractions as text. A flyer's preview carries the planned change, so no replica stores an upload.

With 120,000 stores, 256 segments and 2,000 offers, one replica and its client on one core, the list of offers took
0.04 s, and 0.14 s (worst 0.21 s) with the count of outdated stores. A flyer took 0.3 to 0.6 s to preview and 0.11 to
0.16 s to apply. A store's download waited at most 0.11 s, against 0.03 s when idle. These are three to five requests of one run.

## Next

[console-pages.md](console-pages.md) continues with workbooks, the other forms and the pages of the stores.

1. Entries for changes of replicas and certificates, which do not pass through the log. A command that changes a role
   or a token in one step.
2. An editor can displace old entries with 25,000 changes. Shipping entries to a file beside `settings.backup` would keep
   them without growing the state.

## Sessions and retention as built

A session lasts 12 hours, until sign-out, or until a restore. It works at every replica under one host name, as behind a
load balancer. Without a quorum, a sign-in gives an hour of reading at that replica.
Each replica allows an address five failed sign-ins a minute for one name, and 50 in all. Behind a load balancer, all
users share one address.

| Retention | Limit |
|---|---|
| Entries | the newest 25,000, at any age. Export them to keep more |
| Values of one change | the first 1,000 stores, and 1 MiB, which is about 10,000 added or retired offers. `omitted_count` counts the rest, which `--id` does not find |
| Values beyond an entry's first 512 bytes | the newest 16 MiB, which is about 40 flyers that each replace 2,000 offers |
