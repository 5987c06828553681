# Fencing: a second fault with three replicas

## Problem

C is down and B restarts. A cold start needed all three, because B and C may have committed without A, and B's disk may be
an old copy. On separate machines, all uploads stopped until an operator acted. Two things must be proven to start A and B:
that they hold every commit, and that an old B cannot form a quorum with a C that is still running.

Roofline: B's process start (1.1 s), two term skips, etcd's start and one election: about 2 s.

## Options

| Option | Why or why not |
|---|---|
| Trust A because it kept running | B and C can have elected a leader and committed just before B stopped |
| C stops itself after a timeout | A paused process defeats any timeout |
| Change C's peer URL, or restrict certificates | etcd's streams work if either side can dial |
| An automatic forced start from A | Positions restart, and every replica that has served must restart |
| Copy A's WAL tail to B | Proves the second point only, and needs a transfer protocol |
| **Remove C from Raft after 15 s** | Chosen. Two voters both hold every commit, and C returns by the existing replacement |

The removal alone is not enough. etcd applies it only while it replays its log, and until then B would vote for a C that has
the same entries but does not know of their commit. So a second, empty membership change follows. A log in which that
marker is committed beats every log that does not know that the removal is committed.

## What it costs

- A replica that is down for more than 15 s copies the state when it returns.
- "C is down, B's disk is wiped, C returns" used to start A and C. With C removed it would block, so B now starts empty under
  its old ID and A leads. That needs C stopped, since an empty member votes for anyone. It does not work at a new address.
- "C is cut off for a minute, A dies, C reconnects" used to serve with B and C, and now waits for A or for its empty
  replacement. To keep this rare, a running member that either peer reaches is never fenced.

## Mistakes

- Spin refuted the first rules in 9 steps. The fence can hit a running C; B and C commit, B is rolled back, and the cold start
  leaves out C because its log holds its own removal. Replacements never had this case, since their member is stopped. That
  state now blocks (`WEAK_IGNORE_REMOVED_LOG`).
- The first process test fenced the wrong member: the polled reports were 5 s old, and showed the dead leader as a voter and
  the just-admitted member as stopped. The leader now asks again just before the removal.
- The first marker rule held with 2 terms and passed every process test. A search with 3 terms refuted it after 26 million states:
  a deposed leader B appends the marker in its old term, the new leader sends C newer entries without the commit, and B, rolled
  back to that moment, votes for C. The marker must be committed (`WEAK_UNCOMMITTED_MARKER`). The corrected rules hold with 3
  terms, in 73 million states.

## Result

Seconds without acknowledgements, on separate machines, 60 s after the first fault:

| First fault | The leader restarts | The follower restarts |
|---|---|---|
| Destroyed, silently | 2.0 | 4.6, 5.4 |
| Disk full | 2.0, 2.8 | 4.8 |

With the committed marker and the hedged client, after a destroyed replica whose port refuses connections: 3.2, 4.3 and 5.4 s at one
site, and 4.1, 5.5 and 5.7 s across three.

After the follower's restart, 2 to 4 s pass until the leader notices that it has no quorum, and only then may it be stopped.
The 2.8 s gap was probably the run's slow first start, not the restart. A second fault within about 15 to 25 s of the first
still blocks.

A member that catches up by a snapshot serves about 9 s late. The probable cause, not confirmed: the snapshot contains the
member's own start-up proposal, so etcd waits for its timeout.
