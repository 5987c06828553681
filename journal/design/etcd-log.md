# The log in etcd

Measured with three replicas on one shared 32-core AMD EPYC virtual machine, etcd 3.4.23. The same benchmark varied by 2x
with the machine's load, so only figures from one table are comparable.

## Failing fast

A proposal forwarded to a dead leader hangs for 6 to 7 s. A short timeout would cancel healthy writes on a busy disk and
add duplicates. Instead the client polls the local member's status, every 25 ms while a request is slow and every 500 ms
otherwise, and cancels all requests when the term or the leader changes.

For 8 s after such a change, a quorum read is a transaction with an empty write. In etcd 3.4, reads share one ReadIndex
request, and one that is dropped in an election delays all of them. This is a precaution; its gain was not measured.

Seconds from the fault to the next commit, median (range) of 10:

| `election_timeout_s` | Leader killed | Leader paused |
|---|---|---|
| 0.25 | 0.34 (0.30-0.42) | 0.36 (0.29-0.48) |
| 0.5 (default) | 0.69 (0.56-10.44) | 0.73 (0.53-0.96) |
| 1.0 | 1.11 (1.04-1.65) | 1.21 (0.93-1.55) |

0.5 is the longest that fits a 1.5 s failover. The 10 s trial did not recur in 90 more (0.49-1.37 s); it ran while
other jobs saturated the machine, with the 2 s timeout of the next section.

## Slow disks

On a saturated machine, replicas alternated between available and "cut off" for minutes. It looked like elections, but
each available period lasted 2.1 s: etcd's status request was blocked, ran into the 2 s request timeout, and the client
concluded that it had no leader. Commits in 20 s with fsync delayed by `strace`, one run each:

| Delay | Request timeout 2 s | 6 s | 6 s, election timeout 1 s |
|---|---|---|---|
| 0.7 s on every fsync, one writer | 14 | 14 | 14 |
| 1.5 s on every fsync, one writer | 1 | 7 | 7 |
| 1.5 s on every fsync, three writers | 0 | 1 | not run |
| 1.5 s on about every sixth, three writers | 14 | 11 | 11 |
| 3 s on about every tenth, three writers | 2 | 11 | 3 |

The request timeout is now 6 s, which is etcd's own. It costs no failover time, since a change of leader cancels
requests. A longer election timeout gained nothing here. Three writers on a disk that slow still make almost no progress.

## CPU

CPU milliseconds of the three etcd processes for 1,000 appends of 4 KB, one at a time, in three alternating rounds at a load
average near 100:

| `GOMAXPROCS` | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 32 (default) | 7,450 | 7,530 | 7,450 |
| 4 | 7,760 | 7,490 | 7,620 |
| 2 | 7,350 | 6,090 | 6,190 |
| 1 | 5,950 | 6,230 | 5,650 |

Two is used. One is a little cheaper, but a snapshot transfer would share its thread with the heartbeats. A record 100
times larger costs only about 1.6 times as much, so the cost is per put, and batching in group commit matters more.

The client API is on a Unix socket, not on TLS over TCP. That saves a port and keeps the API off the network; remote
operations go through the supervisors.

## Snapshots

Snapshots are stored in etcd, so "durable on a majority" and the transfer to a lagging replica need no second protocol.
The price is that etcd holds 5,000 to 7,000 recent writes in memory. Eight 100 MB snapshots in a row:

| Chunks | Time for each | etcd memory after eight |
|---|---|---|
| 256 KiB, one at a time | 1.6-2.4 s | 1,868 MB, still growing |
| 64 KiB, eight at a time | 2.7-5.2 s (busier machine) | 1,261 MB, level from the fifth |

## Damage

etcd's database has no checksums. Each record has a CRC, and all entries share one key, whose version counts them, so a lost
revision shows as a gap. Watching the whole key space would show gaps too, but would send every snapshot chunk through
every Python process. A database that skipped or repeated a write is consistent in itself; the comparison with a
majority at each start is there for that case.

## The checks of the database

etcd's database has no checksums, and a new member receives it byte for byte (`supervisor/verification.py`). There are two checks:

- **Checksums.** The member rereads its snapshot and every later revision of every key. Values must pass their checksums, each
  revision must follow from the previous one, and the names in the file must be those in etcd's index.
- **Comparison.** Every key's revisions match a majority's. A member that disagrees counts only if it passes its own checksums.

| When | Checks |
|---|---|
| Before a member serves | Both |
| Before an admitted member copies a database | Both, on the source |
| After a running member has received a database, and every minute; less often if it takes over 1.2 s | Both. Only the checksums if a replica is unreachable and the quorum needs this member. |
| Every 5 s on the leader while a voter is absent; less often if it takes over 0.25 s | The checksums, because etcd sends the database to a running member that has missed 5,000 writes |
| Two voters disagree, or a start without a quorum copies a database | The checksums, and that the database applied each write in its own write-ahead log once |

A member whose keys differ stops at once. A serving member that fails a checksum gives up the leadership, and is replaced if the
others form a quorum. Otherwise it keeps voting and serving from memory, and saves a snapshot, which replaces the damaged revisions
on every member.
