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
