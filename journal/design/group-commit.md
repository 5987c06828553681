# Group commit and exactly-once application

## Problem

A timed-out etcd put may still commit, and a put that was forwarded to a dead leader hangs for 6-7 s. So a replica must
propose again early, and the state machine must ignore the copies, with state that does not grow with the history.
Enrolling 120,000 stores, or publishing 64 models of 600 offers, also exceeds the 1 MB record.

## Options

| Option | State | Why not |
|---|---|---|
| Rely on idempotent commands | none | Holds for reserve and merge. A late copy of "pause" after "resume" does not |
| An ID per command, in a table | grows, or needs expiry | Expiry needs a bound on a copy's delay, and a paused process has none |
| A session per process start, with a batch counter | one row per restart | Needs eviction, and then a rule for evicted sessions |
| **Compare-and-set on the proposer's last position** | one row per replica name | Chosen |

A record carries the position that its proposer had applied. It takes effect only if that replica's last effective record
is not later. The first copy invalidates the rest, also across restarts. The price is one batch in flight per replica,
which group commit wants anyway: the commit's latency is the batching window.

A record that loses to an abandoned one is rebuilt with a new nonce, which is safe because none of its copies can take
effect any more. If a snapshot replaces the entries in between, the outcome is unknown, and the requests get `unavailable`.

Large batches are split in the same layer, so the state machine has no staging commands and no size accounting.

## Replies are reads

The first sketch returned an outcome for each command. That needs outcomes in snapshots, or loses them when a follower
jumps to a snapshot. Instead, a reply is computed from the state after the round, by the same pure check that decides
whether the command is worth logging. A duplicate and a first request share one code path, and a round that appends also
serves as the quorum read for the downloads queued before it.

## Snapshots

Forking was rejected: the core has gRPC threads. Accounts are immutable structs, so a snapshot is a shallow copy, encoded
2,000 accounts at a time between requests.

## Mistakes

- The first state kept operator outcomes as a union of two untagged structs. msgspec encodes that and refuses to decode
  it, so no snapshot could be read. The snapshot round-trip property test now covers it.
- "A grant must be above every earlier grant" loses acknowledged data after a restore: a store that has not yet seen the new
  epoch reserves n + 1, and its resend of the lost n is then superseded. Accounts now remember the gaps that were
  never granted, and only a resend may fill one.
- Keeping only the three highest grants lost acknowledged data too, which the fault tests found. A backup taken during
  resends held three unmerged grants; the next reservation evicted the lowest, and its resend was `superseded`, which a
  store reads as "merged". Unmerged grants and gaps are now kept apart from merged grants, up to 64 each. Past that, the
  answer is `conflict`, which the store reports.
