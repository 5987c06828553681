# Design review

The packages were written in parallel, so the expected defects were repeated helpers, misplaced code and unchecked
assumptions about libraries. A model that wrote none of the code reviewed it with `vulture`, a search for repeated
blocks, the import graph and a list of the words in all identifiers. It read storage, the etcd client, ingress, the
client's engine and the demand in full, and the rest only through those searches.

## Assumptions about libraries

| Assumption | Check | Result |
|---|---|---|
| A commit that SQLite shows has been synced | `strace` of the log's start after an exit without `close` | **Wrong.** Recovery of the write-ahead file makes no `fsync`. A single replica that was killed between a write and its `fsync` could serve that entry and lose it at a power cut, until its next commit. The log now syncs the file when it opens. No test cuts the power there |
| Any system SQLite will do | SQLite's page on `RETURNING` | **Wrong.** `changes.sqlite` used that clause, which needs 3.35. It now uses `lastrowid` |
| granian's worker takes these positional arguments | `granian/server/mp.py` and `common.py` of 3.0.0 | They match. The constructor is private and the range allowed any 3.0.x, so the version is now exact |
| Forked stores draw different noise, although their parent has used OpenDP | One draw, then three forks that draw 8 values each | Holds |
| `make_gaussian` takes a standard deviation, and its map returns rho | Its docstring; 40,000 draws at rho 0.01 | Holds: variance 49.8, expected 50 |
| etcd's ID of a founding member is a SHA-1 of its peer URL and the cluster token | `computeMemberID` in etcd's source | Holds |
| etcd works up to 3.6 | None: conda-forge stops at 3.4.16 | Not verified, as docs/replication.md says |

## Fixed

| Finding | Change |
|---|---|
| Two ways to write a secret. `admin.toml`, `replica.toml`, `link.toml` and the agent's token got the one without `fsync` | `protocol/files.py` has both. Only `store.toml`, which can be written again, is not synced |
| `client/preload.py` served only the fleet, and imported the chain's estimator | Moved to `simulation/fleet/` |
| Two `StorageError` classes; day and hour constants in three modules; array aliases in four | One definition each |
| Four polling loops and three process checks in the tests | `tests/waiting.py`, with the longest of their timeouts, 120 s |
| The import contracts allowed cycles between most packages | A layers contract over all of them |
| `situation`, `standing`, `needs`, `hedging`, `doubt`, `dose`, `ballast`, `Timekeeper` | `demand_inputs`, `comparison`, `requirements`, `prior_inflation`, weight, noise draw, filler, `ClockReporter`. Older journal entries keep the old words in prose |
| A repeated `GOMAXPROCS` key, a timeout parameter that no caller passed, a factor of 1 | Removed |

`fedbandit simulate` on 700 stores of launch-day gave identical results before and after, in both privacy modes.
`vulture` found no dead function. `LocalCluster.stop_replica` is used only by tests.

One change failed: the shared `DAY_S` is a float, and two test modules compute integer milliseconds from theirs. They
keep their own constant.

## Second review: the changes after commit f6e1b03

Those changes replaced the noise mechanism, and rewrote the demand and the simulator's kernels. Another model that wrote
none of them read `learning/`, the kernels, the centralized learner, `privacy/noise.py`, `privacy/budget.py` and most of
the changes to the servers. It covered `client/`, the tests and the benchmarks only with `vulture`, a search for repeated
blocks, and a script that looks up the constants, identifiers and paths that the docs name.

The final figures were being measured, so no edit could change a result. Twelve runs of `experiments/sharing_variants.py`
(five workloads, 100 to 1,500 stores, both privacy modes and `centralized`) printed identical figures before and after.

| Finding | Change |
|---|---|
| `Campaign` repeated five fields and three properties of `Workload` | `Workload` extends it. A learner still gets a copy without the hidden fields |
| Two definitions each of `Number`, `IndexArray`, `TYPICAL_STORE_VARIANCE` and MacKay's update | One each |
| The survey and the pooling imported their helpers from `structure_requirement` | Moved to `requirements` |
| `PRICE_STORE_EXPONENT` was 1; tuned numbers such as 12000 and 1.5 stood in formulas | Removed; named |
| Most tuned constants had no comment. That of `TAIL_WIDTH` said "widens", but tuning had taken it below 1 | One line each |
| `MAX_SHARED_FRACTION` was 0.98 in `demand` and 0.1 in `planner` | The first is `MAX_DEMANDED_FRACTION` |
| `trust`, `stake`, `hedge`, `ticket` | `robust_weight`, `loss`, `upper_bound`, `key` |
| docs/architecture.md gave only a rule for the format versions, and omitted two formats. docs/learning.md gave 2.5 for a factor of 2 | A table of versions; corrected |
| `compare_learners` offered to override constants that had left `requirements` | Only `sharing_variants` overrides the federated learner's |

Not changed:

- The requirements and the demand now hold about 75 tuned constants. Six are exponents or scales of the budget's pace, and
  could probably be fewer. That needs new measurements.
- `sharing_variants` sets a constant in one module, so an override misses the modules that import it by name. It does not
  reach the compiled kernels either; `Tuning` does.
- `fit._run_pass` and `demand._compute_plans` each do several steps, and some numeric guards and clipping bounds have no name.
- `simulation/simd.py` emits LLVM IR, and `compilation.py` calls numba's private `_getvalue`. A numba upgrade can break them.
- The publisher and the aggregation driver each define `FOLLOWER_POLL_INTERVAL_S` and poll for leadership.
  `privacy.budget.FloatOrArray` equals `learning.arrays.Number`, which the layers do not let it import.

## Third review: the changes after commit 235f431

Those changes added shifts, pacing and the traffic effect to the learner, watermarks to the client, and held uploads to
the coordinator. Another model that wrote none of them read the whole diff. It also read `client/`, `coordinator/`,
`admin/`, `cli/`, the supervisor, the demo, the fleet and the benchmarks, which earlier reviews had mostly only searched.
It did not read the unchanged tests, and found no bug. Six runs of `experiments/sharing_variants.py` (three workloads,
both privacy modes and `centralized`) printed identical figures before and after its edits.

| Assumption | Check | Result |
|---|---|---|
| With `wal_autocheckpoint = 0`, only a checkpoint and the commit after it sync | `strace` on SQLite 3.40.1 | Holds: no sync in 600 non-durable commits, two in the checkpoint, one in the next commit |
| OpenDP takes an `int64` array | `_convert.py` of 0.17.0 | Holds |
| OpenDP's Laplace sampler also drops a negative zero | `sample_discrete_laplace` in public copies of its source, of unknown version | Holds |
| numba's data model can replace `_getvalue` | `StructModel.get` and `set` of 0.68.1 | Holds. The field name `meminfo` is still internal to numba |

| Finding | Change |
|---|---|
| `fit._run_pass` did five steps inline | Two are functions |
| Two loops polled for leadership; two commands each created a segment; the conflict refusal was built twice | One function each |
| The two noise pools had the same distribution test | One parametrized test |
| A docstring in `open_decisions` could be read as the opposite of the code | Rewritten |
| The coordinator had two classes named `BudgetSummary` | One is `BudgetSample` |
| A timeout parameter with one value, and two defaults that no caller used | Removed |
| `view_share`, `verdict`, `order`, `rest_s`, `_join`, `_call`; times without a unit in the supervisor | `view_revenue_ratio`, `result`, `planned_seal`, `delay_s`, `_format_names`, `_send_request`; `_s` |
| The table of format versions had no column for version 3 | Added; every entry matches its constant |

Not changed:

- The learner gained 45 constants, most of them tuned. Removing any needs new measurements.
- The store's transport and the supervisor's each name the TLS curve. `batches` repeats the layout of a value pair as a
  numpy type.
- `Ledger.next_grant_s` is read only by the fault tests' checker. Removing it would change the wire format.

## Fourth review: the changes after commit 4c0ae22

Those changes added persistent shifts, monitoring, fitted loadings and the tests for zero rates and faulty stores. Another
model that wrote none of them read the diff of `src/` and most of that of `tests/learning/`, but not `tests/faults/`. Four
runs of `experiments/sharing_variants.py` (sudden-change, store-types and faulty-stores at 500 stores, launch-day at
3,000) printed identical figures before and after its edits. A search for repeated blocks found only similar signatures
and dataclasses in the new code.

It also fuzzed `estimate_models` with sequences of up to ten calls: 0 to 20 offers, extreme values and costs, lost rows
and segments, a clock that goes back, and new leaders. 14 of about 1,000 sequences gave NaN, all from the first bug
below. After the fix, none of 1,240 raised an exception or a warning, or gave NaN or an undecodable model.

| Bug | Change |
|---|---|
| A cohort's noise is that of its smallest cost. At 1 nanoepsilon and about 600 stores, rounding made `compute_poisson_density` overflow, and no model could be decoded | A row whose noise variance exceeds 1e12 is dropped |
| Every job decoded a published model for its shifts, so an invalid model, or one of another format version, stopped the estimator permanently | Such a model is skipped |

| Finding | Change |
|---|---|
| `fit.py` held the result types, the knots, the row weights and the solver | `fit_result`, `knots` and `row_weights`; 297 lines remain |
| Three modules renumbered indexes inline; `monitoring` imported its helpers from `check_requirement` | `observations.renumber_indexes`; moved to `requirements` |
| `size_runs`, `_square`, `STEP`, `STRAY_PROBABILITY`, `trusted`, `kept_s` | `compute_run_length`, `_compute_outer_products`, `DAMPING`, `OUTLIER_PROBABILITY`, `robust`, `reserved_s` |

To check that the new tests can fail, 23 mechanisms were disabled or distorted in turn. Tests failed for 20, among them
`traffic_effect.MAX_REPORT_ERROR=0`. Monitoring's `JUMP_SHARE` and `SHIFT_SHARE` had no effective test, and now have one.
Three assertions had been relaxed with the launch's rework:

| Test | Value | With the mechanism disabled | Assertion now |
|---|---|---|---|
| `test_cohorts`: runs per plan | 1.998 | 1.001 | Within 0.01 of 2 |
| `test_outliers`: probability after an undecided survey | 9.8e-4 | 2.0e-4 | Above 8e-4, as relaxed. The large chain's bound falls from 1e-4 to 1e-5 |
| `test_shifts`: rows of unmeasured offers, over those without a shift | 39 to 70 | Fails | Above 30, not 5. The replaced assertion on `start_probability` is back |

Not changed:

- With 60 offers, 200,000 rows and no true factors, the test for factors passed its threshold in two of four seeds. The
  false loadings were about 0.03, and the fit takes about three times as long. The cause is not confirmed; the skew of
  the residuals' products may bias the squared scores. A fix would change results.
- No test in `tests/learning` guards `structure_requirement.SPREAD_SETTLED_EXPONENT`.
- The client's engine applies `min_download_interval_s` although the planner does too, because a caller can supply a planner.

## Fifth review: the changes after commit ce64bd3

Those changes replaced the learner and the budget's accounting. Another model that wrote none of them read the client's
engine, decider, accountant and uploader, the sharing policy, the demand, the coordinator's uploads and estimator process,
and the simulator's two main learners. It covered the posterior, the fits of paths and structure, the transport and the
dashboard only with `vulture`, a search for repeated blocks and a list of new words. Neither search found a dead function
or repeated logic.

| Finding | Change |
|---|---|
| **Bug.** A running estimator kept a moved store's rows in its old segment, because `rows._is_extension` compares only the last row. That lasted until an eviction, or a change of offers or leader | Each change by the operator discards the prepared rows. The new test failed before |
| `StorePlanner.accepts_keyless` was always true outside its own test | Removed, with that test |
| Two definitions of `MAX_KEYLESS_SPAN_S`; a `getattr` fallback for a field that always exists | One; removed |
| Nothing enforced the layers inside `learning/` | An import contract |
| `Market`, `FINAL_PLAN_STRETCH`, `record_hold_without_news`, `PACED_DECISIONS_PER_S`; "doubts", "alike" | `RevenueSummary`, `FINAL_DURATION_FACTOR`, `record_unchanged_view`, `CHECKOUTS_PER_S`; reworded |

Two tests were relaxed by the authors of the code that they check.

**`test_federated`, from 0.7 to 0.85 of `local-only`: it hides a regression.** Regret on launch-day with 400 stores:

| Seed | 5 (the test's) | 6 | 7 | 8 |
|---|---|---|---|---|
| `federated` in 0.1.0, and its ratio to `local-only` | 157, 0.52 | 149, 0.39 | 175, 0.52 | 155, 0.47 |
| `federated` now | 203, 0.72 | 223, 0.54 | 224, 0.65 | 201, 0.55 |
| Now, with `build_priors` given 12,000 stores | 169 | 186 | 219 | 224 |

Regret is 28 to 49% higher. The two simulators differ (journal/learner.md), so not all of that need be the learner's. The
small chain's wider tails explain at most a part. The new limit would also pass a further loss of 18% on the test's seed.

**`test_centralized`, from 600 to 2,000 stores: it hides a small bias.** The planted loading is 0.3, and the test accepts 0.21.
The estimate is 0.210 and 0.209 at 600 stores, 0.247 to 0.265 at 2,000 (three seeds), and 0.266 at 6,000 (one seed). Its direction
is right at each size, with a correlation above 0.99. Shrinkage explains the small chain's loss, but about 11% remains at
6,000 stores, so sampling noise is probably not the only cause. The effect on regret was not measured.

Not changed:

- `centralized` calls `build_priors` with the default of 12,000 stores, whatever the chain's size. That favours it: with the true
  size, its regret at 100 and 400 stores was 14 to 43% higher in five of six runs, and equal in one.
- The planner does not know when an increment stops taking keyless decisions. By the code, a keyless plan that a restart interrupts takes no more decisions, yet waits for its deadline.
- The estimator always returns `SINGLE_STORE_RULE`, but the rule still passes through the log and the state, by segment.
- `experiments/ablations.py` names `suspicion_rate` in a string.
- Beside the 79 constants in `learning/constants.py`, the formulas of `demand/` hold many unnamed numbers.

## Left by the first review

- Four modules open an HTTPS connection and four open SQLite. They look alike, but differ in pooling, locking and what
  a fault means, so a shared helper would need a flag for each caller.
- The dashboard and the demo's charts each have a `format_duration`, with different rounding. `simulate` has its own
  `--json` option. Merging either would change output.
- `spoiled_cohort_count` is an everyday word, but is part of the admin API and the metrics. `Supply` stays, as the
  counterpart of demand. `ReplicationConfiguration` differs in spelling from `ReplicaConfig` and `StoreConfig`.
- The coordinator imports the client's transport and failover to reach the aggregator. They would fit a lower package.
- `learning/requirements.py` and `learning/demand.py` hold 38 constants, and journal/sharing.md measures
  only some of them.
- `tests/faults` keeps its own helpers, so that it stays independent of the code and the tests that it checks.
- `test_admin_token_rotation_completes_after_an_interruption` failed once in 11 runs on a loaded machine: `status` did
  not print its advice on the token. The output was not kept. A probe that times out, or a replica that is briefly not
  ready, would have that effect, because `status` reports a refused token only from a ready replica.
  One such gap was found and closed: within 2 s of its first tick, a ready replica became unready again if logged time
  lagged by 3 s before the next tick committed. The failure did not recur in 18 runs before that fix, so its cause is
  not confirmed. journal/fault-testing.md has the later reproduction and the fix.

## Why each limit exists

| Case | Result | Why |
|---|---|---|
| A crash | The last 0.25 s of decisions and outcomes are lost, plus any time for which the thread that saves them waited for a core or the disk | A checkout never waits for the disk |
| A crash during a shared run | Up to 10 s of its decisions become private | Only a commit records them as shared |
| A terminal is cut off at a seal, or was killed without `state_path` | After one more outcome window, at most 2 days, that increment is discarded, at no cost in budget. Later ones lack what the terminal redeems of other terminals' coupons until it returns | It looks like a removed terminal |
| A terminal is killed during a checkout | One coupon counts as unredeemed | A kill just before the print leaves the same files as one just after |
| A store with a read-only disk restarts offline | It forgets a recall until its next view, or for at most `max_view_age_s` | Its files are those of a store that never got the recall |
| The state directory is lost | The store keeps learning, but shares nothing for a whole budget period: without `renew_every_days`, never again | Any customer may have been charged |
| The operator raises ε or shortens the period | A store follows only with its new `store.toml` and a restart | The store's own limit binds |
| A crash with a decision log that is a pipe, or was just rotated | The last second's events can appear twice | The log cannot be read back |
| A link ends every connection within the size of a model (1 to 50 kB) | The store gets recalls, but no view | A model is sent whole |
| A TLS handshake takes over 10 s | It needs `handshake_timeout_s`, which costs half to two thirds of a replica's capacity in a storm | The HTTP server's own timeout is fixed |
| A crash, or a lost state directory | `coupons totals` lacks those 0.25 s, or everything | Totals never leave the store |
| A store is restored from a copy | In its totals, a redemption that is reported again counts again. After the rollback of a whole machine, that day keeps the longer of its two histories | The copy lacks what came later |
| A terminal cannot reach its agent | It ends offers, but starts none | It has only the last ranking |
| A store has not had its first view | It withholds tagged offers, and narrows local dates | The view brings its tags and its time zone |
| A slow disk under gevent | Decisions are delayed | SQLite's calls block every greenlet |
| The logs, `changes.sqlite` and the replicas' `settings.backup` are all lost | Changes after the time that the restore prints are undone, even a revocation | No copy has them |
| A restore has lost every record of the grants to a store's running clone or file-system snapshot | The copy charges its customers again. So does a wiped store that `confirm-new` names, or that is imported with a `tokens.sqlite` that shows no file for it | It sees what an intact or new store sees |
| Two such copies use the same sequence numbers | Both increments count for the first 32 numbers, and later ones are refused as `conflict`. | The state for each store is bounded |
| The backup is older than the aggregator's retained batches (at least 400,000 offer entries) | Their totals return, but not their evidence | Keeping every batch needs unbounded state |
| A single replica's clock is ahead by less than `max_downtime_days`, or jumps; two of three replicas have clocks that disagree | Offers start and end at the wrong time, and `status` warns, until `time correct`. A budget period that ended early stays ended, but the store's own still binds | One clock cannot see its error, and two cannot outvote each other |
| A single replica's whole disk is an old copy | It serves until a store that has seen a later state connects, and then asks for a forced start. Stores of 0.3 do not reveal it | Only stores remember the later state |
| A second fault before the fence, or the loss of one of the fenced pair | Two of three replicas wait for the third or a forced start | An intact disk looks like one that was rolled back |
| A crash in the first start of a restored log | All replicas can wait. `status` says to repeat the restore, which loses nothing | The same |
| A bit flips in the leader's database after its last check | A lagging replica can copy it. That replica detects it, and waits for an intact copy | etcd has no hook before the transfer |
| Every disk's fsync takes 1.5 s | Uploads wait for up to 20 s, and from 2.5 s on until the disks recover. A higher `election_timeout_s` tolerates slower disks | Raft's timers expire |
| A gateway's machine is compromised | Rotate its stores' tokens and the authority | It terminates TLS |
| The stores' addresses change | A connected store learns them within 15 minutes. It returns to a restarted server after about 80 minutes | They travel with the view |
| All URLs that a store knows are retired before its next view | It needs a new `store.toml` | It knows three learned ones, the one of its last view, and those of its file |
| A planned restart | The uploads of the server's last moment are refused, and repeated elsewhere within a second | A draining server has to stop at some time |
| A replica has no quorum | It shows pages from its last state for 30 s, also to a user who was removed since, and accepts no change | It cannot learn of the removal |
| An editor makes 25,000 changes | They displace the audit trail's entries from over 180 days ago, so export it. Changes of certificates and replicas are not in it | The trail is bounded, and records the log |
| Another user imports many offers during an edit | The page can ask to repeat the edit | Conflicts are detected by 1,024 hashes of IDs |
| No wait has reached the outcome window yet | Intervals are wide: with a 4-day delay and a 28-day window, about 30 times for two weeks, and then 5 times. Ranks within one window are unaffected | A later wave of redemptions cannot be excluded |
| Stores are closed for days, or their reports are held back | An interval's lower limit can be near 0 until later rows arrive | That looks like a fall |
| A leader falls while redemptions take 1.5 days | One store in 20 still serves it after four days | It looks like late reports until another offer's test has its outcomes |
| A chain has under about 135 stores, or its stores differ much more than its offers | An offer may get no rate, and a later rise may go unreported | Measuring would cost the stores more than it saves |
| Stores have no customer keys | Each has one increment per budget period, and a set of offers needs about four for a rate. Without `min_delay_s`, up to a quarter spend theirs at a launch, before slow redemptions arrive | Keyless checkouts share one account |
| Some calls pass `match_levels=None` to mean "no match" | That reveals a match, so pass `{}` | Whether a call has levels is public |
| A niche is in under 2.5% of the rows | Stores test one such offer, or a few if they differ widely. A false one costs them about 10% more regret | It looks like false uploads |
| Rows from 0.1.0 | They count until the first row with a slot arrives. Until then 1% of the stores can move a rate by up to 20% | 0.1.0 had no lottery |
| A pilot from before the upgrade from 0.2.0 had under 5% to 10% of the stores that had connected by then | Its rows stay in the totals, but not in estimates | 0.2.0 recorded no first contacts |
| At most 1% of the stores have rows from under a wrong clock, or resend a pilot's rows after the rollout | The same | So many may be faulty |
| A chain has under about 400 stores, few that pass levels, no customer keys, or distributed privacy | Only its stores learn the lifts of match levels. They can miss an offer whose lifts differ widely from the others' | Runs that name a level need many customers, and a slot that the chain can see |
| An unquoted comma gives a CSV row a valid number of cells, as in `tea,Tea,1,80` under four titles | The row is misread, so check what `--dry-run` prints | Its bytes are those of a valid file |
| A payload has over 2,000 characters; a store or an offer over 100 tags; an offer over 25,000 store IDs; all offers over 256 lists of tags; a file on the page over 260,000 lines | It is refused | The same catalogue goes to every store |
| An import has over 500,000 values of offers, or would use over 256 segments between its parts | It is refused. Import from several files | One change must apply quickly |
| Redemptions come after the outcome window | An interval can miss them until the campaign is a few times as old as their delay. Delays over 12 days are not found | Only waiting shows them |
| A store is excluded after its evidence was evicted | The recorded rate stays, with `ignores_exclusions` | The rows no longer exist |
| Offers are limited to tags, stores or local dates | The recorded gain treats their limits as independent, and counts local dates from the first start to the last end in the chain | Results are by segment and UTC day |
| A few stores have most of the value | A holdout's 95% interval is widened, and covered 94% in the worst simulated chain | Few stores decide the result |

Finer points of privacy and replication:

- A snapshot of a whole file system or machine includes the marker, so only the ledger exposes it. A memory snapshot also
  copies unused noise: restart a process that was resumed from one.
- If a step overruns its padding, the coordinator sees by how many multiples. A reported outcome adds 15 to 30 µs to a
  snapshot, and a restart replays up to 15 minutes of them. Terminals' offline decisions, the decision log, the moment at
  which a disk fills and the writes that survive a power loss also depend on outcomes. Python is not constant-time.
- A terminal's reports share the link and the agent's processor with its refreshes and checkouts. If a batch saturates either
  until one of those times out, the time or the counts of an increment change.
- OpenDP saturates a draw at 64 bits, with probability exp(−9e9).
- A follower that knows of its damage stops if it loses its leader before its repair, so a quorum that needs it waits for that leader.
- A replica that cannot reach the leader is unavailable. So is a restarted one while the leader reaches no follower's control port.
- etcd keeps its last 5,000 to 7,000 writes in memory, whatever their size.
