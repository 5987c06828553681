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
