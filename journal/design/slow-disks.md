# Slow disks, failover and restart time

## Problem

With 600 ms added to every fsync, almost nothing was acknowledged. etcd sends heartbeats from the loop that waits for fsync,
and followers answer after theirs, so any fsync above the election timeout ends the term. A leader with 400 ms stayed just
below it, and was never replaced.

Rooflines: a commit is one fsync, since leader and followers write in parallel, and a request waits for the commit in
progress: 0.6 to 1.2 s. A failover is the silence that tells a failure from a lost packet (one 200 ms retransmission), a
confirmation and a vote: about 0.3 s.

## Elections

| Option | Why or why not |
|---|---|
| A longer timeout | Failover takes 2 to 4 s |
| Restart etcd with a timeout that follows the measured fsync | A cold start on slow disks, just when the cluster is weakest |
| Heartbeats between supervisors | The leader's event loop stalls in a storm |
| **A 2 s timer, and followers that probe etcd's peer port** | Chosen. The probe needs no disk and no Python on the leader |

etcd has no call that starts an election, so the supervisor sends its own member the message that ends a leadership transfer.
In 3.4 that path does not check for unapplied membership changes, so the supervisor does (`WEAK_CAMPAIGN_BEFORE_REPLAY`). If a
later etcd refuses the message, the timer still elects. Gap after a silent power loss: 0.8 s before, 0.37-0.42 s now. The
storm's p99 stayed at 2.8 s with the unhedged client: a lost reply and then the dead replica cost two 1 s timeouts.

With hedging, on one 4-vCPU generator, it was 1.7, 2.5 and 2.7 s; whether the generator or the two remaining replicas limited it
was not examined. A leader killed before its first probe was answered fell back to the timer (3 s, once in each run of ten), so a
refused first connection now counts too. On one machine, alternating with the release three times: a killed leader 0.61-0.72 s
before and 0.11-0.14 s after, a paused one 0.54-0.68 and 0.37-0.38 (medians of ten).

The same message starts the election of a cold start. etcd shortens its first timeout only with two connected peers, which a
bare majority of three never has.

## Every disk slow

| Change | Acknowledged of 500/s | Quorum read |
|---|---|---|
| The long timer alone, separate machines, unhedged client | 168-223 | 4 to 5 s on one machine |
| Also one open write, and a proposal timeout that follows the commit time; one machine, hedged client | 459, onset included | 1.3 s |
| The same on separate machines, over the fault's first minute | 436, 444, 450; across three sites 400, 429, 436 | |

Stable leadership was not enough. Proposals timed out after 0.25 s, so three replicas wrote on their own, and each step of a
write waited for another's fsync: 2.4 s a round. Stores timed out four times, and their abandoned requests filled the queue. In
lockstep a round takes 0.65 s. The database's commit, which blocks requests for two fsyncs, went from every 1 s to every 10 s;
that was not measured by itself.

## A slow leader

The leader reads its mean fsync from etcd's metrics, only while its requests are slow, and then compares all disks over the same
second. A probe file of the supervisor's own was rejected: it adds writes to a disk that is short of them. The leadership moved
once in each of three runs, 2.2 s after the onset in the one timed. The slow replica still answers its own stores late.

The adaptive proposal timeout then made the transfer worse: proposals lost in it were awaited for four slow commits, and three of six
runs had gaps of 2.5 to 3.5 s. A change of term now ends the wait, and the gaps are 0.7 to 1.3 s.

## Restart

Reading a 64 MB WAL file of an idle cluster took 2.8 s in Python, for each of up to three files. Now only the files since the last
snapshot are read, usually one, in 1.2-1.5 s when full. Skipping the CRCs too was rejected: etcd truncates its last file at a
zeroed sector, so a log could start shorter than it was reported.

Power loss of all three, with 1.1 s until their processes start. The target was 5 s:

| | One site | Three sites, 80 ms apart |
|---|---|---|
| With the early election | 3.6, 4.3, 4.5 | 8.0, 9.1, 10.6 |
| Also one coordinator, reused control connections and a later admission (not measured apart) | 3.4, 3.8, 3.8 | 5.7, 6.1, 6.5 |

Across sites, each supervisor had the newest list of reachable peers and chose itself as the coordinator. The aborted starts doubled
the backoff to 4 s. Each request also paid for a handshake. What remains: 1.1 s off, 1.3 s of Python imports, and about 40 round trips
(reports, start, etcd's connections and election, verification, clock ticks, the store's exchange). A second pass, with 0.8 s until the processes start, went from 6.5 s to 3.8 and 3.8, and to 4.1, 4.2 and 4.3 with the
longer heartbeat below. The first figure had 36,000 enrolled stores and the others 12,000. The gains are read from the logs:

| Change | Gain |
|---|---|
| The coordinator is imported in a thread, while the supervisor contacts its peers | The first reports are complete 0.7 s sooner |
| Verification and the first snapshot read locally what the member's own barrier has made current | 0.5 s from etcd's start until the log is available |
| The third replica's admission waits twice as long, so that its election follows the first acknowledgements | With the local snapshot read, 0.9 s from there until the first acknowledgement |

No start rule changed, so the models did not either.

The third replica then needed 5 to 10 s to catch up. The guess was a lost proposal and etcd's 9 s timeout. Its log showed the
same rejected append for seconds: a leader that probes a follower sends up to 1 MB again after each heartbeat, and the copies
queued on the slow link. With heartbeats every 200 ms instead of 50, it takes 1.4 to 2.3 s. Failover uses the supervisors' own
probes, and still takes 0.4 to 0.5 s.

## Clocks

A clock 60 days behind rejected its peers' certificates, which were valid from 30 days before their issue. They are now valid
from 1970. With an older certificate, or an expired one, the replica's status names its clock. With one clock 60 days behind
(two runs) or ahead (one), all three served 3.0 to 3.8 s after a power loss of all.

## An independent measurement with the 200 ms heartbeat

Three clusters ran at once, on one site, each with an 8-core generator: 500 increments/s, an 80 ms round trip, 0.2% loss and 2% lost
replies. The code was `9c1ed29`, or `06dd073` in the last two rows, which differs only in the estimator.

| Fault | 8 cores | 2 cores | 2 cores |
|---|---|---|---|
| The leader's fsync takes 440 ms: p50 after 5 s (before), s | 0.40 (0.38) | 0.48 (0.40) | 0.43 (0.39) |
| One is destroyed, and a minute later another restarts: gap, s | 2.9 | 4.7 and 3.9, 0.1 s apart | 4.7 |
| Every disk at 14 operations a second, for a minute: acknowledged per second | 281 | 244 | 217 |
| The same at 15 | 418 | 413, on `d316d5e` | 421 |
| One clock 60 days wrong, and a power loss of all: gap, s | 3.5 (behind) | 4.2 (behind) | 3.1 (ahead) |

An fsync takes about 9 operations, so 15 a second is the 600 ms of the target. The run at 14 came first, 8 s after the slow leader, and missed
the target of 400 by far. Its logs show fsyncs of 0.7 to 1.7 s, and in two clusters the leadership moved between equally slow disks, with gaps of
up to 8.6 s. Its generators were saturated by hedges, and started stores up to 10 s late. Which of these causes the collapse was not found. The run at 15
shows that the heartbeat is no regression. Its generators lagged by 3 s, and the totals were not checked. Of the totals at 14, two matched. The third cluster
had merged 54,998 increments and acknowledged 54,997, and `check` compares totals only when all 55,000 are merged.

## Timeouts and rounds as built

Followers probe the leader's etcd, and start an election after half of `election_timeout_s` without an answer. etcd's own
timer is four times that setting, because a slow fsync delays its heartbeats. A leader whose fsyncs take twice a
follower's plus 50 ms transfers the leadership.

| What hangs | Timeout | Result |
|---|---|---|
| The leader's core process | 10 s, or 20 × `election_timeout_s` if longer | An election |
| An etcd member that names a leader, but applies nothing and receives no database | 20 s, doubling | It restarts |
| A disk operation of a stopped member | 4 × `request_timeout_s` | The others start as if it were missing |
| An ingress worker | 20 s | It is replaced |
| The reader of standard error | 0.1 s | Up to 10,000 lines wait, and later ones are dropped |

Every 20 ms, each replica sends its commands to the leader, which joins them into one write. On slow disks, one write is
open at a time. A replica that does not see its record in time writes it itself, and the state machine ignores the copy.

## Failover on separate machines, for 0.2.0

`python -m benchmarks.storm.remote` at 500 increments/s, with three replicas on virtual machines of 2 to 8 vCPUs. Stores have an 80 ms
round trip, 0.2% packet loss and 2% lost replies. Ranges cover three runs.

| Fault | Figure | One site | Three sites, 80 ms apart |
|---|---|---|---|
| The leader silently loses power | seconds without acknowledgements | 0.4 | 0.5-0.9 |
| All lose power, and are off for 1.1 s | the same | 3.4-3.8 | 5.7-6.5 |
| One is destroyed, and a minute later another restarts | the same | 2.9-8.7 | 4.1-5.7 |
| The leader's fsync takes 400 ms longer | p50 after 5 s (before), s | 0.40-0.48 (0.38-0.40) | 0.93-1.02 (0.87-1.01) |
| Every fsync takes 600 ms longer, for a minute | acknowledged per second | 418-421 (two runs) | 400-436 |

The last row is near the limit: with 14 instead of 15 disk operations a second, the rate was 217-281, and 4 of 165,000 stores
gave up after 120 s. The last three rows' figures for three sites predate etcd's heartbeat of 200 ms.
`python -m benchmarks.replicated_log` measures the log alone.
