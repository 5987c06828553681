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

Not fixed: a worker that is exiting can answer with status 500 and no body, although the protocol says that every error
carries a `Refusal`. The client treats it as a timeout. It happened in 2 of the first 10 long runs, and reports count it
as `bare_error_count`.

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
about a missing report, and looser about an early one, which it accepts once 1% of the budget is spent. Nobody else has read
the changes to the planner and the operator. `test_checkers.py` shows that each checker still fails on a broken history.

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
rarely follow each other closely enough. `--fault` narrows a schedule for that reason. docs/promises.md has the final runs.
