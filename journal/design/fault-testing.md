# Fault testing

## Problem

The promises P1 to P4 must hold through replica, link and store faults under load. The list of promises and the checkers
were written from the requirements and the wire format, before the client, the coordinator and the supervisor existed, by
a model that wrote none of them. The product's code was read afterwards, for its seams and to plant bugs.

## Bugs found

| # | Promise | Found by | Bug | Fix |
|---|---|---|---|---|
| 1 | P2 | State machine with a full disk; also 18 times in the first 45 s with real processes | `get_status` showed an acknowledgement as soon as the reply was decoded, but decisions used its view only after the commit. That took 1 ms normally and was unbounded on a full disk, and after a crash the number went back | The status shows an acknowledgement only with its committed view |
| 2 | P1, lost data | The first `--restores` run, after 5 restores in 30 s | An account kept its 3 newest grants, merged or not. A backup taken while a store was resending held the unmerged grants 3, 32 and 46. The next grant evicted 3, its resend got `superseded`, and the client took that to mean that the backup had it | Only merged grants are evicted. Beyond 64 unmerged grants or gaps a resend gets `conflict`, and the store reports a ledger that lacks increments |
| 3 | P3 | Reading, while writing `check_exhaustion_is_reported` | `is_budget_exhausted` required exactly 0 left, but the planner stops earlier, so a store could stop uploading without saying so | The flag follows the planner's minimum |
| 4 | P1 | State machine | No snapshot could be decoded: a union of untagged structs. The coordinator's author had just found it too | The union holds a string |
| 5 | Recovery | Separate machines, 30 to 80 ms between replicas | A restarted replica stayed out for 110 s, while the others changed leader every 3 to 6 s. Its admission transfers the leadership and then commits a barrier. With latency, the old leader saw the new term before the new leader, which cancelled the barrier, and each retry began with another transfer | The barrier is retried without a new transfer |

Bug 2 survived 130 random state-machine examples with restores. It needs a backup that is taken during a resend, and a
pending increment at the next restore. `restore_during_recovery` now builds that sequence, and failed within 5 s before
the fix.

Bug 5 never appeared in more than 3,000 faults on one machine, where the two events arrive together. It was also under
the 120 s recovery timeout, so no checker reported it: it showed in the table of costs.

A worker that was exiting could answer with status 500 and no body, in 2 of the first 10 long runs. It now closes its
connections instead, and `check_errors_carry_a_refusal` makes such a response a violation.

## Decisions

**Totals with "maybe committed".** An acknowledgement names the version of its merge, so the expected totals of every
view are a running sum. An increment that was sent and never acknowledged may have been merged at any version. The checker
solves for the subset of those that explains the excess, as an integer program, and verifies the solution exactly.
Reading the coordinator's ledger instead would trust the system under test.

**Detecting a contribution that is released twice.** Three options:

| Option | Result |
|---|---|
| The evidence spans of a store's increments must not overlap | Written first, then dropped without a run: a store corrects its campaign time from views, so spans can overlap for good reasons, and a clone needs exemptions |
| Released decisions must not exceed the shared decisions served | Every restore or wipe discards decisions, and that slack hides later duplicates |
| The test planner stores a plan ID in the state directory and adds it to `count_cost` | Exact, independent of clocks, and copied along with backups. Chosen |

**Partitions.** A TCP proxy between replicas needs no privileges, but it acknowledges packets, so it cannot drop them
silently, and it needs separate advertised addresses. User namespaces give each replica its own network stack and a
size-limited disk without root, and a PID namespace ends every process with the run. The test kernel has no `netem`, so
delay between replicas is tested only on separate machines.

**Slow and failing disks.** etcd makes its system calls directly, so `LD_PRELOAD` does not reach it. `strace --inject`
does. A full file system alone does little to a running replica, because etcd preallocates its log, so `fill_disk`
restarts the replica half of the time and `fail_disk_writes` injects ENOSPC.

**Probes.** Stores leave a faulty replica after one failure, so they would rarely see its stale answers. A probe asks each
replica for a view five times a second, and its exchanges are part of the history.

## What failed in the tests

| Mistake | Effect | Change |
|---|---|---|
| The stores had an upload interval of 50 ms | The client slept until its next commit: 1 increment per store per second | Only the coordinator has an interval: 6 per second |
| `check_budget_is_charged_before_release` added costs in sequence order | A false alarm after a restore, where the pending increment is granted before the resends | It adds them in version order per epoch, which is the same without restores. `check_budget_is_never_regained` was added for the total |
| The test planner could not spend a remainder of 15 nanorho | A false "store made no progress" | It spends any remainder |
| `check_exhaustion_is_reported` required the flag to be false until the budget was spent | That contradicts the fix of bug 3 | The flag must be true when the budget is spent, and false while 99% is left |
| A store process that failed to start was retried silently | A `TMPDIR` too long for a Unix socket made every test wait for 7 minutes | The first start is synchronous |
| The simulated operator never deleted the logs that a restore archives | With seed 7801, `check_recovery` failed: the archives had filled a 640 MB disk. The replica said so, and the manual tells the operator to delete them | The operator deletes them before each restore |
| Stalled connections used the probes' token | The per-token request limit refused the probes, which inflated the recovery times on separate machines | They use another store's token |
| `multiprocessing` imported the remote command's main module in each store | 100 MiB per store: eight 32 GiB machines ran out of memory at 300 stores each | The command is a package's `__main__`, which is not imported again. A store takes 9 MiB |
| Stores that waited for a storm held unreleased decisions, and evaluated their trigger every 0.1 s | 1,400 stores saturated 32 cores | They make shared decisions only when a storm is announced |

Someone other than their author read the two changed checkers. The first is as strict as before. The second is as strict
about a missing report, and looser about an early one, which it accepts once 1% of the budget is spent. The second review,
below, replaced it. `test_checkers.py` shows that each checker still fails on a broken history.

## Runs during development

| Code | Runs | Faults | Acknowledged increments | Violations |
|---|---|---|---|---|
| First complete system, 3 and 5 replicas | 10 | 1,212 | 519,255 | 0 |
| With the aggregator, restores and one replica | 10 | 1,112 | 188,669 | 0 |
| Disk, restart and partition faults only | 7 | 674 | 40,375 | 0 |
| Restores with few other faults | 3 | 151 | 14,002 | 1, the full disk above |
| As the user `nobody` | 1 | 83 | 4,018 | 0 |
| 4,000 store processes and 3 replicas on one 32-core machine, at a load average near 900 | 1 | 2 storms, p99 9.5 and 25 s | 10,215 | 0 |

The second row's three runs with restores had the code of bug 2 and did not hit it: among 50 kinds of fault, two restores
rarely follow each other closely enough. `--fault` narrows a schedule for that reason. The final runs are at the end of this page.

## Second review

Another model, which had written neither the product nor the tests, listed the promises again from the requirements and
the user docs before it read the checkers. It then compared the two lists, and read the planner, the operator and the
change from zCDP to pure ε.

| Gap in the tests | What could pass | Change |
|---|---|---|
| `check_exhaustion_is_reported` read only a store's last decision, and accepted an early report once 1% was spent | Bug 6 | Every recorded decision is checked in both directions. The reservations before it bound what is left to within one increment, and its view gives the threshold |
| Only the noise of counts was measured | Sums with half the noise, or one draw added to both values | Both magnitudes, and the correlation of the signs |
| Masked segments were inferred from the uploads | A store that ignores its aggregator key: every cohort checker then had nothing to check. Also a missing 1% share | `check_distributed_increments_are_masked` |
| The planner draws a new ID after each seal | Decisions that a seal does not remove. They would be released again under the new ID | An increment may not exceed one plan's size. Comparing it with its own plan gives false alarms: after a failed commit and a crash, an unreleased plan rightly returns under the next ID |
| The operator called the API directly, and nothing checked the result | A lost change. `changes.sqlite` was always empty, so no restore under faults repeated one | It uses the command line's session; `check_offer_changes_are_durable` |
| Recovery and the gap needed any acknowledgement | Stalled cohorts, hidden by the local segment until the end of the run | Both are per privacy mode |
| A store with a spent budget only had to say so | One that stops downloading | It must get a new view at the end |
| The view age had only a lower bound | An age that is always huge | `check_view_age_is_not_overstated` |
| No run queued more than a few hundred requests | Any fault in the dropping of connections, which starts at 2,400 | The fault `overload_core`. Its connections time out after about 2,370 requests |
| `tests.faults.remote` had no aggregator | | `--aggregator-host` |

The change to pure ε was sound. The mean magnitude of discrete Laplace noise is 1 / sinh ε, and its tolerance of
5 / √n equals the old one of 7 √(2 / n) on the variance, which is 4.95 / √n on the scale. The small budget still pays for
12 increments. Deleting archived logs before a restore follows the manual. All ten planted bugs were still caught.

| # | Promise | Found by | Bug | Fix |
|---|---|---|---|---|
| 6 | P3, the report | The stricter exhaustion checker, in two of the three state machines on its first run | Under the coordinator's limit, what was left came from the last ledger alone. That lacks a sealed increment until its grant, and resends after a restore. The store showed spent budget as available and the flag as false. Nothing was overspent, because no seal happens in either state | The accountant subtracts what the ledger lacks |
| 7 | A restore repeats token changes | Reading, while looking for bug 8 | If the reply to `token rotate` was lost, the retry carried the old token and was refused, which deleted the change from `changes.sqlite`. The command still succeeded, and a later restore would bring back the old admin token | The command records the change again with the new token |
| 8 | `status` names a refused token | `test_admin_token_rotation_completes_after_an_interruption`, once in 11 runs under load | `status` confirms a refusal with `/readyz`, and dropped it if that probe failed. The probe waits for a round, and so for the disk | The report has both the probe's error and the refusal |

Bug 8 was reproduced with `strace --inject` delaying each fsync. Of 5 calls of `status` at each delay, the advice was
missing in 0 at 0.5 s and 2.5 s, in 1 at 4 s and in 3 at 6 s, each time because the probe timed out. After the fix it was
missing in none. The original failure's output was not kept, so a stalled shared disk is its likely cause, not a proven
one. The fix covers every other failure of that probe too.

### Runs before the final commit

The commit path changed during the review: shared writes through the leader, grpclib instead of grpcio, a filter that
drops connection attempts, and a longer hold of masked uploads. Nine runs followed those changes, with 3 and 5 replicas,
both privacy modes and restores (seeds 9101 to 9701): 841 faults and 101,981 increments, with no violation. The first
used the old checkers. The runs with real processes found no bug that the state machines and reading had not.

The check on separate machines ran both deployments on the same six machines, so that one schedule of power losses and
partitions served both. A rehearsal on loopback addresses found the only mistake, a missing file in the copied packages,
before any machine was started.

## Third review

A third model listed the promises from the requirements and the user docs, before it read docs/promises.md or a checker.
The aggregation path and the client's outcome windows had been rewritten since the second review. It found no bug in the
product, by reading or in the runs published with 0.1.0, and five gaps in the tests.

| Gap in the tests | What could pass | Change |
|---|---|---|
| The load reported every outcome at once, and no checker read outcomes | A lost outcome, a reused ID, or an exception when windows close unanswered | Every other store reports only redemptions. A restarted store repeats up to 200 earlier outcomes. On separate machines, 28,316 repeats had to be duplicates, and were; 250 others were of outcomes that a crash may lose, and had been lost |
| The servers' noise had a check of its second moment only | One server's new sampler without its sign | `check_cohort_noise_is_unbiased`. No other checker reports the planted `unsigned-noise` |
| The clock always ran 200 times faster | Any fault of a held upload, which lasted 20 ms | `--clock-scale` |
| `check_exhaustion_is_reported` gave the sealed, unreserved increment an infinite cost | A false report of exhaustion after a store's last reservation. The checker that it replaced caught that below 1% of the budget | The cost is bounded by the test planner's largest. The new corruption failed first |
| A history that stopped during a storm had no `RunSettled` | Stores that were never acknowledged | `check_recovery` counts the storms that ended |

The fourth gap is the only respect in which the second review's checkers were looser than their predecessors. Its fixes
of bugs 6, 7 and 8 were read and are right.

What went wrong in this review:

- `unsigned-noise` first removed the sign in both servers, and the new checker saw nothing. The aggregator's noise is
  subtracted with the masks, so equal biases cancel. The bug is now planted in the coordinator alone.
- Two storms of 4,000 were scheduled 70 s apart, on the guess that a cohort's deadline was at most 50 s. It is a quarter
  of the offers' age, and each new model moves it for cohorts that already wait: one store was told to wait 10 s, then
  38 s, then 24 s. Two machines missed the second storm, and the machines' time ran out before its last deadline.
  Create a deployment just before a distributed storm, or allow a third of its age.
- One load seemed to hang for 60 s after a power loss of every replica. The stores had recovered after 7 s. The simulated
  operator's command was in flight, and the admin client's timeout for a response is 60 s. It then succeeded.
  docs/operations.md named only the 15 s, and now has both.

Two of its runs used subsets, which pass `--fault NAME` for each of these:

| Subset | Names |
|---|---|
| Aggregation faults | `aggregator_*`, `kill_*`, `pause_*`, `partition_*`, `restart_all_replicas`, `overload_core`, `fill_store_disk`, `replay_batch_request`, `request_overlapping_cohort`, `change_catalogue` |
| Store faults | `kill_store*`, `fill_store_disk`, `restore_store`, `wipe_store`, `clone_store`, `jump_store_clock`, `start_store_without_coordinator`, `change_catalogue` |

On separate machines, each of the three store machines ran one `load`, with its own `--first-store`:

```sh
python -m tests.faults.remote init chain --host c1 --host c2 --host c3 --stores 4000 --clock-scale 1 \
  --aggregator-host a1 --aggregator-host a2 --aggregator-host a3
python -m tests.faults.remote load chain state history --first-store 0 --stores 1334 --storm-at T1 --storm-at T2
python -m tests.faults.remote check history-1 history-2 history-3
```

1,334 stores took 21 GiB, and 65 s to start on 7 cores. The steady runs used `--seed` and `--duration` instead of
`--storm-at`, and `check --faults`. All runs on separate machines took 5.6 core-hours.

## Fourth review

A fourth model read the checkers that the third had added or changed. Each can fail. The bound of `check_exhaustion_is_reported` is sound,
and in runs with real processes the flag turns true within the recorded decisions. Five things were weaker than the promise:

| Gap in the tests | What could pass | Change |
|---|---|---|
| `check_outcomes_are_durable` required only the outcomes before a store's last new view | A store that writes nothing while it is offline | Unless the stores can lose power, it also requires the outcomes from one second before the last request but one. The fault `kill_offline_store` and the planted `outcomes-written-late` |
| `check_decision_ids_are_unique` saw only recorded outcomes: 551 of 26,694 decisions in one run | Most reuses of the IDs of the last second before a crash | Every ID is recorded. The planted `decision-id-reused` |
| The servers' noise had no check of independence | One draw for a count and its sum, whose difference is then exact | The correlation of the signs. The planted `noise-shared` |
| `check_recovery` compared the numbers of storms and of ends over all loads | An unfinished storm, beside a load without storms | An end names its storm |
| On one machine, no replica failed during a large storm | | `--storms` has a third storm, which kills every replica of both parties |

A deadline of one second before the kill would be simpler than the bound from requests. It would give false alarms on a full disk, and
for a thread that gets no CPU time.

Both planted store bugs were at first caught only after a long search. The outage before the kill was often too short for two requests,
and a round that ends the run restarts no store. The fault now waits 6 s and restarts the stores within its round.

The runs found no bug in the product. Before the ones published with 0.1.0, five runs (seeds 9901 and 9903 to 9906) had 426 faults
and 40,827 increments, with 1, 3 and 5 replicas, both privacy modes and restores. The changes of this review had no second reader.

## Earlier published runs

| Commit | Runs | Result |
|---|---|---|
| `45308d7`, discrete Gaussian noise and one etcd write per replica | 12 on one machine | 2,224 faults, 566,421 increments, no violation |
| `45308d7` and `76e6de7` | Separate machines, local privacy | 638 faults, 98,742 increments, no violation |
| `2dfccf8` | 7 on one machine, and both privacy modes on separate machines | 1,433 faults, 186,532 increments, no violation |
| `4bf636b` | 4,000 `StoreClient` processes on eight machines, all uploading within a second | p99 1.0 s after an outage of the links, and 12.3 s at the instant at which every replica was started again |
| `02b5dfb` to `be50603` | 7 on one machine (seeds 8301 to 8307), separate machines and storms | 922 faults, 98,605 increments, no violation; one distributed storm was stopped early |

## Fifth review: checksums, fences, holds and the per-customer filter

A fifth model, which had written none of the product or its tests, listed the promises and read every change to the checkers
since `ce64bd3`. It found no wrong answer of the product, and one slow recovery (bug 9).

The checksum is as strict as the integer totals were. `Segment.add_rows` updates both in one call, a snapshot stores the
totals and recomputes the checksum, and the weights are 64-bit hashes. The demo and the upgrade check still compare
integers. Neither form covers the evidence rows that the estimator reads. The treatment of holds in
`check_replies_are_current` is stricter than before.

| Gap in the tests | What could pass | Change |
|---|---|---|
| A renewing store could spend 2ε in any span of one period | Renewal almost twice as often as configured | Spans of n = 1 to 16 periods may hold (n + 1) ε |
| No store process renewed a budget, and the product's planner never saw a key or a small budget | Any fault in their interplay with crashes and restores | Two of 11 stores renew, and must be acknowledged again at the end. One has keys and the product's planner |
| `check_view_age` dated a view by the arrival of any answer | A late or held reply, or a grant, taken as a fresh view | It uses the request's time plus the hold, and ignores reservations |
| A reported storage error excused lost outcomes | A store that always reports one | Only at stores whose disk the harness broke |
| The remote check took a store's request as proof that its first replica answered | Hedging made each recovery 0.1 s, where the probes show up to 11 s | Only unhedged requests count |
| The aggregator's probes hedged too | An aggregator replica that stays down | They name one replica |
| Nothing upgraded a running system | | `tests.faults.upgrade` |

`restart_second_replica` logs whether the fenced pair serves again, but no checker requires it, because other faults of
the round may rightly prevent it. The runs on separate machines measure it. These changes had no second reader.

Four reports in this review, with their causes:

| Report | Cause | Action |
|---|---|---|
| `check_cohort_totals`, on separate machines | The probes opened a connection for each batch, read 7 a second over a 40 ms round trip, and were 135 s behind when the replicas were stopped. With the other 1,251 batches read from the same disks, the history passes | One connection |
| `check_recovery`, in the same run | The new keyed store waited 20 campaign seconds after a 30 s plan. At `--clock-scale 1` it uploaded every 56 to 67 s, and needed two uploads in 120 s | The test planner's wait is in real seconds. The timeout is unchanged |
| `check_offer_changes_are_durable`, in the first upgrade | The checker was not given the changes from before the upgrade | It is, and the same seed passes |
| `check_decisions_never_wait`, once in a distributed storm of 4,000 | With 1,333 processes on 8 cores, the load's one-second sleep lasted 2.2 s. The next decision began before the reply arrived | None: the checker and the run stand |

In that storm, 20 stores on another machine spent 1.5 to 4.4 s in one `select_offer`. The three that were examined had
just received a reply and had no request in flight, and their other thread stalled too. The cause was not found. The machine's
saturation is likely, and a long hold of the decider's lock is not excluded.

Runs on the commits of the hour before `1b5d2d5`, with no other report:

| Runs | Seeds | Faults | Acknowledged increments |
|---|---|---|---|
| One machine: 1, 3 and 5 replicas, both modes, up to 330 stores, and subsets of store, restore and fence faults | 21001-21008, 24001-24008, 25001-25006 | 1,514 | 297,966 |
| Separate machines, both modes. One machine was destroyed; 60 and 85 s later each other one lost power, with a longest gap of 5.1 s | 22001-22004 | 408 | 52,885 |
| 4,000 stores on three machines: a storm, and one in which every replica loses power after 1.3 s. Local p99 5.4 and 11.0 s, distributed 6.7 and 9.6 s | | | 19,761 |

On `1b5d2d5`, seeds 26001 to 26008 and 28001 to 28008 ran on one machine, and 27001 to 27004 and 29001 to 29004 on separate
machines. [Their figures](#runs-published-before) are below.

**Bug 9, recovery.** Seed 28004 restored a backup from the start of the run in its last round. `CohortDriver` replays each
missing batch with its own TLS connection and its own commit, 32 ms each, and closes no cohort meanwhile. 1,720 batches took
55 s. Cohorts of one make many more batches than 0.1.0 did. The stores were still resending at a steady rate at the timeout.

One attempt is not merged: read up to 500 rows of batches over one connection, and commit them in one round. With the same seed,
masked uploads then waited about 35 s. That run passed, but an extra round of faults gave the stores 33 s more, so it proves nothing.
The remaining 20 ms a batch is probably the aggregator's own round for each read. A fix needs concurrent requests, or one for a range.

## Sixth review: a second reading, and the stalled decisions

A sixth model fixed bug 9 ([restores.md](restores.md)), and read the fifth review's changes and the checksum checkers, none of which it had written.

| Change | As strict as before? | Shown to fail by |
|---|---|---|
| Checksums for totals | Yes. The checker shares `compute_checksum` with the product, and only one column had a test | New: each column, and a unit moved between offers. Four planted bugs with real processes |
| Holds in `check_replies_are_current` | Stricter | Two corruptions, and `stale-view` |
| Spans of n periods | Stricter. Its planted bug also failed the old check | New: renewal after 0.75 periods, which passes with n = 1 alone |
| Renewing and keyed stores | More load. `check_exhaustion_is_reported` skips a renewing store without keys | `keys-forgotten` |
| `check_view_age` | Stricter | `date_a_late_answer_by_its_arrival` |
| Storage errors | Stricter than the check that it replaced. Unlike 0.1.0's, it excuses a store whose disk is full, which now downloads | New: a lost outcome behind a false storage error |
| Remote recovery | Stricter | New: a history with only hedged requests |
| Probes of the aggregator | The same: its transport never hedges | |
| The upgrade | It passed although the release's load had died after the replicas' upgrade | It now fails then. Distributed privacy is added |

The history splits a resend into the reservations and uploads that it stands for, so the checkers apply unchanged. Among more
than 24 unacknowledged increments, `check_totals` takes a resend as a whole. A resend no longer counts as an acknowledgement for
recovery. These three changes had no second reader.

**The stalls of 1.5 to 4.4 s** came from the test planner, by this evidence:

- In that storm's history, each of the 25 stalls above 1.4 s on the worst machine ended at most 0.4 s before the reservation of a
  new increment. The test planner read its plan ID from a file at each seal, under the decider's lock, while 1,333 processes synced that disk.
- Our first guess was the scheduler. But when most of them began, the load's sleeps were a median of 0.01 to 0.02 s late.
- The scheduler looks different. With 1,000 instrumented stores on six cores, 944 decisions took over 0.2 s, and at most 1.3 s. They used 2.2 s of
  CPU time in 374 s, the two threads' time in the run queue covered 99.9% of it, and only 20 began while the planner held the lock.
- In that run, the product held the lock for at most 7.6 ms of CPU time, and imported nothing under it. The longest garbage collection took 1.7 ms.
  The client compiles nothing.

The blocking read itself was not reproduced: this machine's file system has no journal, and the same read took at most 5 ms
beside 600 syncing processes. The planner now keeps the ID in memory, and `test_decision_lock.py` fails on any file access,
import or wait under the lock. The planner still writes the ID there when a plan starts, which explains the stalls of 1 to 4 s
that the same history has when a storm is announced.

## Seventh review: resends, ranges and the rewritten core

A seventh model, which had written none of the product or its tests, listed the promises from the requirements and the docs,
and read the sixth review's changes to the checkers. No fault run had a violation.

| Change | As strict as before? |
|---|---|
| The history splits a resend | No, in two respects. It dropped `superseded_digests`, which `check_retries_are_not_refused` had seen as refusals, and any acknowledgement of bytes that were not sent. Both are now kept, and each has a test that failed first. This fix had no second reader |
| `check_totals` takes a resend as a whole | Yes. It allows fewer subsets, and rejects one that holds an increment twice |
| Crashes around a resend | Yes. `kill_store_before_upload` and the two later steps now also hit resends |
| The upgrade | Stricter. The audit of all batches and the integer totals replace the two cohort checkers that it skips. The old operator's changes after the upgrade count as unconfirmed |
| `tests.client.middleboxes firewall`: 195 s and then 45 s, instead of 2 s | No. The limits are those of keep-alive and of a hold's timeout. No client can meet 2 s before it has detected a silent loss, so the 2 s target is missed there, and docs/performance.md gives the delay |

**A resend that the aggregator has lost.** A masked resend is acknowledged on the store's word. If the aggregator lost its batch,
and the coordinator's backup lacks it too, it is acknowledged and in no total. That needs a majority of the aggregator's disks rolled
back, since it has no restore, and `replicas force-start` refuses its log (with a decoding error that does not name the cause). Merging
the increment again would unmask its seed twice, with new noise, so P1 and P3 cannot both hold. The limit of P1 now says so. This was
found by reading, not run.

docs/promises.md has the runs on `9c1ed29`: seeds 48001 to 48012 on one machine, and 47019, 47020, 49019, 49020, 49119 and 49120 on
separate machines. These ran on the commits of the half hour before it:

| Runs | Seeds | Faults | Acknowledged increments |
|---|---|---|---|
| 20 on one machine: 1, 3 and 5 replicas, both modes, up to 330 stores, and subsets of restore, disk and store faults | 41001-41006, 43001-43011, 46001-46009 | 1,205 | 325,139 |
| Separate machines, both modes: two disks lost, then a restore | 42019, 42020 | 126 | 12,504 |
| The same with a forced start, a restore and power losses during the resends | 44019, 44020 | 192 | 17,759 |
| The same with five replicas: power loss of two (gap 0.6 s) and of all, also with one empty disk (6.1 s), a partition (1.9 s) | 45019, 45020 | 173 | 19,539 |

The first of the remote runs was meant to be a forced start. Its script started the two wiped replicas first, so `force-start` refused,
as it must, and nothing was served until the restore. The remote runs with restores omit `change_catalogue`, because `changes.sqlite` is
on the stores' machine. The runs with seeds below 44000 lacked the fix of the history above.

### Runs published before

On `1b5d2d5`: 14 runs on one machine (966 faults, 195,203 increments), 4 on separate machines (397 and 52,042), 12 storms of 1,000 and one
upgrade. With a 40 ms round trip, the gaps were 4.4 and 4.7 s after a power loss of all replicas, 6.9 and 8.0 s for a restore, and 9.4 and
9.3 s for a forced start, for local and distributed privacy.

## Runs for release 0.3.0

docs/promises.md has their sums: seeds 91001 to 91017, 92001 to 92012 and 94001 to 94003, each on the newest commit at its start.
Most shared three cores with other tests.

Seed 91003 (`--stores 22 --replicas 5 --restores`, on `358dda1`) failed `check_recovery`. A killed replica listened about 10 s after the
limit. Its log shows about 85 s until the process first wrote a line, 8 s until the log was available, and 43 s for the worker's start.
Those cores also ran the model check, three test suites and two more clusters. The same options and seed passed with more cores on
`61fb350` (81 faults), which is not in the sums. Nothing was changed for it.

The runs of 0.2.0, on `9c1ed29`, had 546 faults and 109,073 increments on one machine, and 129 and 11,282 on separate machines.

## Runs published with release 0.1.0

AMD EPYC virtual machines with Python 3.11 and etcd 3.4.23. No completed run had a violation. The runs on one machine have
today's checkers. Those on separate machines are from the earlier commit `a9dc917`, and one of their
[storms](#storms-of-real-clients) was stopped early. `python -m tests.faults.summarize REPORT.json...` adds up reports.

| Runs | Faults | Acknowledged increments | Requests |
|---|---|---|---|
| On one machine | 373 | 59,860 | 206,213 |
| Storms on one machine | | 6,094 | 32,466 |
| On separate machines, without their storms | 209 | 10,185 | 35,036 |

The counts of faults include changes of the catalogue, and the requests include the probes'.

### On one machine

`python -m tests.faults --seed N` with the options below. Each run shared 4 cores with a benchmark, and its disks were in
memory. Commit `5bb53fa` differs from `93a15a4` in which clock readings set a store's campaign time and next download.

| Options | Seed | Commit | Faults | Acknowledged increments |
|---|---|---|---|---|
| `--stores 33 --duration 270` | 9401 | `93a15a4` | 75 | 15,271 |
| `--stores 33 --duration 270 --privacy distributed --clock-scale 1` | 9402 | `93a15a4` | 65 | 7,295 |
| `--stores 33 --duration 270 --privacy distributed --restores` | 9403 | `93a15a4` | 72 | 11,737 |
| `--stores 33 --duration 270 --replicas 5 --restores` | 9404 | `93a15a4` | 66 | 13,100 |
| `--stores 22 --duration 170` | 9405 | `5bb53fa` | 51 | 6,429 |
| `--stores 22 --duration 170 --privacy distributed` | 9406 | `5bb53fa` | 44 | 6,028 |

Each of the 82 kinds of fault occurred, 93 of the 181 rounds began as all stores uploaded at once, and the slowest recovery took 13 s.

The *gap* is the longest time in which no store of one privacy mode was acknowledged. *Recovery* runs from the end of the
fault until every replica answers again, and includes starting its processes. Times are in seconds, as median (maximum),
here from `--seed 8207 --max-simultaneous 1 --stores 12 --duration 480` on the earlier commit `2dfccf8`.

| Fault | Rounds | Gap | Recovery |
|---|---|---|---|
| Any store or link fault, a replica's clock jump, a change of the catalogue | 52 | 0.2 (0.3) | 0.3 (0.4) |
| SIGTERM to a replica | 2 | 0.2 (0.2) | 0.2 (0.2) |
| A replica or a part of it killed | 7 | 0.6 (0.8) | 0.2 (1.7) |
| A replica or a part of it paused, or its queue full | 10 | 0.5 (1.1) | 0.3 (1.4) |
| An old, empty or corrupt disk, or an interrupted replacement | 8 | 0.6 (0.8) | 1.9 (4.3) |
| A slow, failing or full disk | 6 | 0.9 (2.4) | 0.6 (1.0) |
| A partition that leaves a majority | 7 | 0.7 (1.7) | 0.8 (1.5) |
| All replicas apart | 2 | The whole fault | 1.4 (1.8) |
| Two or all replicas killed | 3 | The whole fault | 3.3 (3.9) |
| An old disk started with the lagging replica | 2 | The whole fault: the start is refused | 3.1 (3.2) |

### On separate machines

`python -m tests.faults.remote`, on commit `a9dc917`, for 5 minutes. Three machines of 2 cores ran the coordinators of
two deployments, three of 1 core the aggregator, and a seventh the stores, with store and link faults throughout. 20 ms
were added to each round trip. A power loss drops every write that was not synced, and lasts 2 to 5 s.

| Deployment | Stores | Seeds, between the stores' power losses | Faults | Of these, on machines | Acknowledged increments |
|---|---|---|---|---|---|
| Local | 11 | 8311, 8313, 8315 | 116 | 8 | 5,769 |
| Distributed, `--clock-scale 1` | 22 | 8312, 8314, 8316 | 93 | 13 | 4,416 |

The last fault below occurred twice, and the others once. Times are the maximum in seconds.

| Fault | Gap, local | Recovery, local | Gap, distributed | Recovery, distributed |
|---|---|---|---|---|
| Power loss of one replica of either party | 0.7 | 4.4 | 1.4 | 6.6 |
| Power loss of all coordinator replicas | 9.9 | 8.0 | 14.1 | 11.1 |
| Power loss of all aggregator replicas | | | 11.9 | 10.9 |
| Power loss of every replica | 11.3 | 6.9 | 15.5 | 11.0 |
| Power loss, and an empty disk after it, at either party | 0.2 | 12.2 | 1.1 | 13.1 |
| A minority of each party cut off for 7 s | 0.7 | 1.1 | 1.4 | 1.2 |
| The aggregator cut off from the coordinator for 7 or 8 s, one way or both | | | 7.2 | 0.4 |
| One machine paused for 6 s | 0.7 | 6.1 | 1.3 | 6.1 |
| Power loss of the stores' machine | 8.7 | 6.7 | 13.2 | 12.4 |

### Storms of real clients

Each store is a `StoreClient` process with a pending increment, and all links return at one instant. Times run from that
instant to a store's first acknowledgement, with `--clock-scale 1`. Under distributed privacy, two thirds of the stores mask.

| Stores | Storm | Local: p50, p99, maximum | Distributed: p50, p99, maximum |
|---|---|---|---|
| 4,000 | After an outage of the links | 2.5 s, 4.2 s, 4.6 s | 3.6 s, 5.7 s, 90 s |
| 4,000 | The same, and every replica loses power about 2.5 s into it | 2.2 s, 13.8 s, 14.6 s | Not completed |
| 1,000 | After an outage of the links | 1.7 s, 2.0 s, 2.1 s | 11.5 s, 12.3 s, 12.3 s |
| 1,000 | After a restart of every coordinator replica | 1.5 s, 1.9 s, 2.0 s | 23.5 s, 24.2 s, 24.2 s |
| 1,000 | Every replica of both parties is killed once a tenth of the stores are acknowledged | 1.6 s, 8.7 s, 9.4 s | 43.8 s, 57.8 s, 58.0 s |

The 4,000 stores ran `python -m tests.faults.remote load --storm-at` on three machines of 7 cores, against the replicas
above. The 1,000 ran `python -m tests.faults --storms` on 8 shared cores, on commit `93a15a4`. The stores compete for
those cores; [performance.md](../../docs/performance.md) measures the coordinator alone, with a load generator.

A masked increment in a cohort that does not fill waits for the deadline, which grows
with the age of the offers. That is the 90 s, and why the distributed figures at 1,000 stores grow from one storm to the next.

**The storm that was not completed.** Two of the three machines were still waiting for that deadline when it began, so only
1,155 stores took part. The load was stopped 103 s later, while 593 increments were unacknowledged. The sampled ones were waiting for their
cohorts' deadlines. `check_recovery` therefore reports this history, and every other checker passes it.

### Not covered

- A storm of 4,000 real clients under distributed privacy, from a power loss to the last acknowledgement.
- Power loss and separate machines on the current commit.
- Restores, forced starts, wiped stores, five replicas and replicas' clock jumps ran only on one machine.
- No run reached a replica's limit of 6,000 held uploads.
- `check_replies_are_current` compares only the stores of one machine, because it needs one clock.

## Rules, faults and exceptions

| Promise | The history must show |
|---|---|
| **P1.** An acknowledged increment is durable on a majority and counted once | Each view's checksum is that of the distinct increments, or the aggregator's batches, merged up to its version. After a restore, the last epoch holds every acknowledged one. A granted increment is neither refused nor abandoned, within the limits below |
| **P2.** Views never go backward, and include the store's acknowledged increments | No decision uses an older version, also after a restart. No replica answers from a stale state, also after a hold. One version is the same bytes everywhere. One wrong clock never moves logged time |
| **P3.** A contribution is noised once, and no budget is exceeded | Retries are byte-identical, and follow their grant and charge. Neither a regular customer nor the keyless account pays more than the lower limit, through renewals and clones. Noise is fresh and has the paid scale. A spent budget is reported. The aggregator unmasks an increment once |
| **P4.** Decisions never wait on the network | They continue during stalled requests, never take over 1 s apart from waiting for a core, never fail, and report the time since their view was current |
| Outcomes and operations | A written outcome survives a crash, decision IDs are unique, and a confirmed change of an offer or a budget survives a restore. Every catalogue and offer state has the last recall. A revoked gateway serves nothing after 1 s |
| Print caps | Neither prints nor the quotas that stores received exceed the cap. No store prints more than its quotas, and no terminal prints a capped offer by itself |
| Terminals | A terminal's version never decreases, also across restarts. Its saved outcomes reach the agent. It obeys a recall within 30 s after the faults end, or 120 s after those of replicas, and keeps obeying without the agent |
| Recovery | Within 120 s after a fault ends, every replica answers and uploads resume, without an operator. Two of three replicas serve after their fence and a restart, and so does one with a wrong clock. During a planned restart, an upload is answered within three retries or 2 s |

The checkers follow each state directory of a wiped, restored or cloned store (`tests/faults/copies.py`), and excuse only this:

| Excused | If |
|---|---|
| An acknowledged increment is missing | A restore lost it, and every directory that had sent it was deleted. Or its store never got the acknowledgement, a copy has taken its sequence number, and it is masked or the store has restarted |
| A sequence number or a budget is used twice | A restore lost one copy's grant, the other was running or is a snapshot, and no ledger showed it that grant. Or a copy uploads under its lost grant, before any reply of the new epoch |
| A store has not charged a copy's increment | A restore lost it, and the store's budget renews. It must then seal a whole period later |
| A granted increment is withheld | It never left the store, and a lower limit or another copy's charges may have overdrawn its budget |
| A budget is reported as spent early | Both a copy and a restore came before, or by one increment that was pending in two copies |

A round injects one to four faults for 1 to 15 s. Half of the rounds start as all stores upload at once. The seed
determines the faults, but not the interleaving.

| Target | Faults |
|---|---|
| Replicas of either party | Killed, paused or overloaded; an old, empty, corrupt, slow, failing or full disk; a second restart during a fence; partitions; clock jumps |
| Links | Down; lost, delayed, reordered, duplicated and stalled messages |
| Stores | Killed at each step of an upload; restored, wiped or cloned; a full disk; clock jumps |
| One agent and its two terminals, in runs on one machine | Killed, also just after a recall or with a full disk; the agent stopped or paused |
| Gateways, with `--gateways G` | Killed, drained, paused, revoked, cut off from the replicas or left with a stale one; lost with a replica, as a whole site; wrong addresses in the views |
| Operator | Changes of offers, caps and budgets, and recalls that travel as an offer state; with `--restores`, old backups, forced starts, and flipped bits in a single replica's log |

Partitions and full disks need user namespaces, `unshare` and `ip`; slow and failing disks need `strace`. A run names the
faults that it skipped. After a violation it exits with 1 and keeps the history.

The clock runs 200 times faster, and stores seal several increments a second. Of every 11 stores, four run the product's
planner under a constant demand, two have customer keys, and two renew a small budget. The demo runs the
planner under the estimator's demand. `pytest tests/faults` plants bugs, and shows that every checker can fail.

`python -m tests.faults.lifecycle` runs the shell blocks of operations.md on one chain, with faults between and during
the steps. A pilot on one replica grows to three, gains a public name and gateways, changes its addresses and loses a site. It is
then upgraded to a build with a new command, rolled back, upgraded and finalized.

## Separate machines, for 0.2.0

Separate machines were last used on `9c1ed29`, for 0.2.0: 129 faults and 4 storms of 4,000 stores, without a violation.
They had a 20 ms round trip and 0.2% packet loss, and the replicas 2 cores each. A power loss drops every
unsynced write, and lasts 1 to 2 s. The table gives the longest time without an acknowledgement, with 44 stores.

| Fault | Local | Distributed |
|---|---|---|
| One replica loses power | 0.6 s | 0.5 s |
| Every replica of the coordinator loses power | 5.7 s | 6.8 s |
| A restore, and 2.5 s later the aggregator loses power | 8.4 s | 11.4 s |
| A forced start from a lagging replica | 9.3 s | 11.0 s |
| The stores' machine loses power for 6 s | 8.3 s | 11.9 s |
| p99 of a storm of 4,000 `StoreClient` processes on 48 cores | 3.6 s | 4.5 s |
| The same, while every replica loses power | 9.0 s | 13.6 s |

On `06dd073`, five replicas also passed on separate machines in both modes, with power losses and one clock 60 days wrong (87 faults).
Copied stores ran only on one machine. `check_replies_are_current` compares only the stores of one machine.
