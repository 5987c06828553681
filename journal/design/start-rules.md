# Start rules

## Problem

Stop C, commit on A and B, stop both, restore B from an old copy, and start B and C. In trials made for the design, plain
etcd lost every acknowledged write in 8 of 8 runs, and starting the best member and then both others lost them in 2 of
10. Three cases were untested: a rolled-back member that votes twice in one term with five members, power loss during a
replacement, and an old disk with a removed member's ID.

## The double vote: two wrong arguments

The first implementation passed its process tests and 200 random faults. Spin then refuted two arguments behind it. Both
need five replicas; with three, every version held. X is the rolled-back member.

1. **"The barrier defeats a stale candidate, because its quorum must include a member that has the barrier."** That
   member may have voted *before* the barrier. Candidate C has its own vote and P's in term 1; X voted for the real
   leader of term 1, forgot, and is admitted in term 0. X votes for C, and two leaders write in term 1. Fix: the member
   stores the barrier's term before it starts (`WEAK_ADMISSION_KEEPS_TERM` in the model).
2. **"After a start without one replica, the highest reported term plus one is new."** The absent replica can be a
   candidate in a higher term, with X's forgotten vote. The member that was left out of the bare majority gives it the
   third (`WEAK_SKIP_ONLY_REPORTED_TERMS`).

Options for the second:

| Option | Why or why not |
|---|---|
| Replace the member that was left out | Needs a durable flag, and a rule that keeps it out of the next cold start |
| Let candidacies expire | A paused process defeats any timeout |
| Skip 2³² terms once | An earlier, interrupted skip can have left the absent replica at the same term |
| Skip in two steps, each stored by all four | Chosen. The model treats it as one step past every existing term |

Two counterexamples were errors of the model. Representing the skip as "same term, vote used" let a stale leader's
entries in. And leader completeness was asserted for an entry's own term, not for the term in which it committed; the
trace had no disk fault at all.

## Which majority

"A bare majority that includes the best log" is not enough with five. The unreachable fifth replica may be running, so
two lagging members of the three can elect a leader with it (`WEAK_ONLY_BEST_LOG`). All but one must have the best logs.
The last one is chosen by connectivity; otherwise a partial partition would select the same disconnected pair forever.

## Replacements

The voters come from the best log, as the intersection of its committed and its latest membership. That one rule leaves
out a learner, a half-promoted member and a removed ID, which closes the other two untested cases. Power loss is a kill
of all processes in the tests here, at two points of a replacement and at random ones in the stress run.

etcd's `strict-reconfig-check` refuses to add a member while any other is down, so it is off. A removal is recorded with a
compare-and-swap first, and happens only from an odd number of voters.

A new address cannot be announced by a rolling restart: with three replicas and one dead, a restart blocks the cluster.
So `members` is reloaded while running.

## Bootstrap

Growing a one-member cluster would have served the first start and the forced start alike. It was rejected because a
disk copied at that time is a quorum by itself. All members are in the initial membership instead, and one that has never
started is treated as a disk rolled back to index 0.

## Reading and writing the WAL

etcd serves no client request until it has a quorum, so a stopped member's state comes from its files. The reader checks
CRCs: otherwise a torn last record would make a log tie with one that really has that entry. Storing a term appends one
hard-state record. The same function commits the tail of a copy for a forced start, because `--force-new-cluster` drops
entries beyond a commit index that etcd never fsyncs.

## Found by running it

- A killed etcd leaves its Unix socket, and the next one exits. The supervisor took this for a damaged disk and replaced
  the member several times a second. The socket is now removed, and admissions back off.
- In 11 of 74 faults of two stress runs a replica took about 6 s longer, in the one examined after a replacement.
  That equals etcd's internal request
  timeout, so its first proposal is probably lost; this was not confirmed. The other replicas serve meanwhile.
- One stress run timed out at `nice 19` while the machine's load average was about 5,000: the members did not elect a
  leader in 120 s. The same seed passed at normal priority. In all, about 400 random faults lost no record.
- With 30 to 80 ms between replicas, the fault tests saw a restarted replica stay out for 110 s. The old leader learns of
  the new term and of the new leader in two steps, and the second cancelled the barrier; each retry moved the leadership
  again. On loopback the steps coincide. The barrier is now retried without another transfer;
  `tests/replication/test_slow_links.py` fails without that.

## The rules in full

An old disk looks like a lagging one, and the two can form a quorum that lacks committed records. So no member starts
on the evidence of its own disk (`supervisor/start_rules.py`).

- **A quorum is running.** The others commit a write in a new term, which the member stores before it starts. An empty,
  damaged or removed member joins as a learner instead.
- **No quorum.** One supervisor stops every member, compares their write-ahead logs, and starts a bare majority with the
  best logs. If one is missing, the others first skip every term that it can be in. A readable log always counts: if its
  member is slow, fails to start or has no vote, its last entries are copied to those that start. Failed attempts rotate
  the members. If too few are intact and current, one intact member takes the best log, verifies its database, and copies both
  to the others.
- **One of three stays down.** The leader fences it: it removes the member from Raft, so both others hold every later
  commit. They can start without it, and either can rebuild the other's log once it is back.
- **Replacement.** Damage, or two failures of etcd or the disk within a minute, make a member copy the log. It keeps its own in
  `etcd.replaced` until the copy is verified, and a forced start reads the newer of the two. After a failed copy, the
  leadership moves, so that the next one has another source. A copy of another replica's disk is replaced too.
- **One copy at a time.** etcd permits one learner. One that keeps another replica waiting is removed: after `grace_period_s`
  if it is stopped, and otherwise after 60 s, doubling. With four voters, a lost one stays a member at port 0 until the fifth
  has joined, so that the quorum does not shrink.
- **Fewer than five voters of five,** as while the cluster grows. Two members with an earlier membership can form a quorum,
  so they first receive the best log. With three voters, a start needs all three logs.
- **Epochs.** Empty disks never start a log; only `init`, the growth of a single replica, a restore or a forced start does. A replica of a lower epoch moves
  its log to `superseded-*`. A restored epoch begins only on the restored replica and the first other one in its `members`
  (the first two, of five), so that an old disk cannot begin it twice. The rest copy the log.
- **A single replica** stores its last position outside SQLite too, and refuses to start with a shorter log. A forced start
  then makes the stores resend.

`make model-check` runs Spin on `models/`, with one disk that is damaged or rolled back to any earlier state. The rules hold
for 3 replicas and 4 terms, 5 and 2, a fence and promotion with 2 terms, a fourth voter with 2 terms, a forced start, and every
kind of copy of a database. Each of 33 weaker variants must produce a counterexample. `python -m tests.replication.stress` injects such faults into real processes.

## Why each blocked state is ambiguous

`fedbandit status` gives the reason and the remedy. These states are ambiguous, so they wait for a replica or a forced start:

| State | Why |
|---|---|
| Two of three run, and the third is not fenced or one disk predates the fence | The missing replica may hold commits that a restarted disk has lost. |
| One of the two that fenced the third is missing, or moved to a new address | The other's disk may be an old copy. |
| Too few disks have a log | A quorum of empty disks could lose records. |
| A replica that must begin a restored epoch is missing | It may have begun that epoch already. Replace it, or list the available replicas first in `members` and restore again. |
| A replica that must begin a restored epoch crashed before it wrote its log, and another has written one | It looks like a replica that lost its log. The epoch has no commit yet: stop all replicas, and repeat the restore or forced start on the same host. |
| The best log is on a damaged or replaced member, and its entries cannot be copied | The others may lack commits. |
| The only two voters have different entries, and neither finds damage on its disk | Either may be right. |

The first two rows block even if every disk is intact, because the running replicas cannot tell these histories apart:

| A and B run, and C is missing | Harmless history | History in which a start loses commits |
|---|---|---|
| C is not fenced | C dies, and B restarts. | A is cut off. B and C elect a leader and commit. C dies, and B restarts with its disk from before that election. |
| B and C had fenced A | C dies, and B restarts. | B and C commit more. C dies, and B restarts with an older disk. |

So after one of three has failed, wait for the fence before you restart another. Five replicas start with any four.
