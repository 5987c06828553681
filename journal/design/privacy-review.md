# Independent privacy review

## Problem

The arguments in `docs/privacy.md` and `docs/distributed-privacy.md` were written by the authors of the code. This review,
by a model that wrote none of it, checked them against the code and against OpenDP's source, and built an audit that
does not rely on them.

The first review predates the change to Laplace noise ([noise-mechanism.md](noise-mechanism.md)) and the removal of the timing
dependence ([timing-channels.md](timing-channels.md)), so its figures are those of Gaussian noise with padding alone.
The [second review](#second-review) covers both, the [third](#third-review) watermarks and held uploads, the
[fourth](#fourth-review) the learner of release 0.1.0, and the [fifth](#fifth-review) the per-customer filter and the new learner.

## Findings that were fixed

| # | Finding | Evidence before the fix | Fix |
|---|---|---|---|
| 1 | The store closed its connection, or sent a request that was due, directly after refreshing the learner. The number of Newton steps depends on outcomes, and the coordinator chooses the prior and the catalogue's size. The measurement costs no budget and can be repeated with every view. The docs called it "the order of a millisecond" | A refresh takes 2 ms at 60 offers and 25 ms at 10,000. `test_running_time.py` failed in 4 of 6 cases. Without padding, the audit finds ε above the claim from one outcome and one gap between requests | Every step is padded from a public time, and uses no later reading of the clock. A connection is closed at the start of a step |
| 2 | An increment held the times of its first and last decision to the microsecond. They are read under the lock that the learner holds | `test_increment_does_not_hold_the_exact_time_of_a_checkout` failed | Rounded to 10 s |
| 3 | A dishonest aggregator could collect memos of one increment under many batch numbers, each with new coordinator noise: a colluding store fills the cohort, the aggregator rejects that store, and another segment's cohort uses up the number. After one restore it could have all of them merged and average the noise away. The docs said "once more" | `test_restore_lets_at_most_one_unused_memo_be_merged`: 5 of 5 memos were merged | A memo names the one merged before it, and the state machine checks that |
| 4 | Neither server hid its sampler's running time from the other, although stores do. The coordinator can ask for a cohort of one value | Median 132 µs for noise of at most 2, and 144 µs for at least 10. Padded: 1,239 and 1,238 µs | Each call is padded |
| 5 | `TerminalClient` dropped its connection if an eligible ID was not UTF-8 or was very long. That checkout and the next second's were not counted, so public counts depended on eligibility | `test_terminal_reports_a_checkout_whatever_is_eligible` failed | Such IDs are left out, like other unknown ones |

### Options for finding 1

| Option | Result |
|---|---|
| Send on a fixed grid of times | The coordinator chooses when its reply arrives, so it can search for the grid's edge |
| A fixed number of Newton steps | Slows the simulator, and leaves the other branches, such as whether a refresh is due |
| Refresh the learner in another thread | It still holds the lock and the GIL, and costs each of 12,000 stores a thread |
| **Pad from the reply** | Chosen. It covers commits and the sampler too, and replaced the separate send time. It adds about 20 ms to an exchange, and one wake-up to close a connection |

## Findings that are now stated as limits

| Finding | Why it stays |
|---|---|
| After a restore, a dishonest aggregator still gets up to two new draws: one unused memo, and one resent increment that it denies having used | The restored coordinator cannot know what it released. Refusing every increment that might have been merged would lose the pending ones of an honest run, and OpenDP's noise cannot be derived from a key |
| A rolled-back aggregator answers a seed twice | Its log is the only record |
| The coordinator's backups, and a store's audit export, let the aggregator unmask | They must hold the pending bytes |
| "Everything that leaves a store" included the coupons, which depend on raw outcomes | That is the personalization |
| The neighbour relation assumes that other customers' responses are fixed | No mechanism in the client can enforce it |
| Head office writes `store.toml`, with ε and the aggregator's key. Its own key gives it ε = 13.2 | Only the store can check the file |
| A step that overruns its padding shows it. With the sampler slowed 21 times, at a load average of 200, the audit gave 0, 0, 0.76 and 2.0 for the real client | Snapshots wait for the padding, and 0.9 s plus the padding should stay below a second. It already does not above about 3,000 offers |
| A checkout can wait for the learner; power loss keeps snapshots by bytes written | Both need a second process and disk to close |

## Checked without a finding

| Area | How |
|---|---|
| Planner inputs, trigger, keys, windows, eviction, crashes | Read field by field. Only counts of calls reach the planner |
| Sensitivity and accounting | In both audit scenarios the exact separation equals √(2ρ) of the whole budget |
| Renewal, clocks, hostile ledgers | A ledger only raises costs or lowers limits. Periods use monotonic time |
| Restored, wiped and cloned stores | Every order of grant, refusal and adoption discards the shared decisions before a second seal |
| Views that make the learner raise an error for some outcomes only | This was the expected finding. 475 runs with extreme priors, values and times raised none. `test_extreme_views.py` keeps checking |
| A malicious coordinator against the aggregator | Replays, overlaps, changed terms and forged members all leave a seed in one sum, with at least its own noise. Seeds, not envelopes, are compared |
| Failovers | Only a committed reply leaves the aggregator, and only a committed merge reaches a view |
| Downgrade | No reply is read when the mask is chosen |
| Dashboard, metrics, admin API, logs | None reads `noised_values` or `envelope` of a pending increment, except the backup |

### OpenDP

Read in the repository's `rust/src`; the stored revisions are not necessarily those of the 0.17.0 wheel.

| Assumption | Source |
|---|---|
| The map is (d / scale)² / 2, in rationals and rounded up | `measurements/noise/distribution/gaussian/mod.rs` |
| Integers get the exact discrete Gaussian, and are saturated only at 64 bits | `measurements/noise/nature/integer/mod.rs`, `traits/samplers/cks20/mod.rs` |
| The running time depends on the noise | `cks20/mod.rs` has rejection loops and a geometric loop. Rank correlation with the noise's magnitude: 0.11 for one value |
| Random bits come from OpenSSL | `traits/samplers/mod.rs`, with the feature `use-openssl`. In the installed wheel, `fill_bytes` handles OpenSSL's error type and `RAND_bytes` is linked statically. A source build without that feature uses another generator |

## The audit

`docs/privacy.md` has the figures.

- The adversary knows the store's other random numbers, so an honest client's metadata is constant and any dependence
  gives the largest bound that the trial count allows.
- The first one-checkout scenario put the customer in a round without shared decisions, so the honest bound was 0 for the
  wrong reason. The audit now asserts that the customer moves the exact values.
- The first planted trigger requested a download after every second redemption. It was not caught, and did not leak: some
  redemption caused one in every round of both histories. The second used the parity of all redemptions, and stopped
  leaking when a change to the learner made the two parities equal. It now counts shared decisions only.
- Regressing the send time on the sampler's natural running time would mostly measure the machine's load. A coin decides
  instead whether the sampler repeats its work 20 times.
- How far one outcome steers the private decisions is chaotic: a separation of 1.6 for one set of other customers, and
  under 1 if nobody else redeems. The adversary therefore picks the worst of 12 sets, for every client.
- A quarter of the noise gave a bound of only 1.12 with 2,000 trials, too close to the claim for a verdict. It now has 8,000.
- The first attack on the learner's running time (300 offers, prior rate 1e-5) gave 1.09 and 0.72 without padding, so the
  audit failed once for lack of power. A search over 48 priors found one under which a redemption triples the refresh, from
  0.7 to 2.2 ms. With 400 trials it gave 1.2 and 1.4 on the loaded machine, and the case now has 1,200.
- The planted upload of private decisions changes only the noised values. One that changed the exact decision counts would
  be caught without any statistics.

## Second reading

The changes to the planner, the model's encoding and `client/` during the review added no input to the planner and no
field to a request. The model gained `misfit_probability`, which `test_extreme_views.py` now varies.

## Second review

Another model that wrote none of the code reviewed the changes since `f6e1b03`: Laplace noise from draws made in advance, pure
accounting, the planner's hold time and tickets, and the timing defences.

### Findings that were fixed

| # | Finding | Evidence before the fix | Fix |
|---|---|---|---|
| 6 | Closing outcome windows was unbounded work that depends on the offers served. The coordinator sets each offer's window in each view, so it can make a day's unanswered decisions of one offer expire together. One outcome can change that offer. The docs said "microseconds" | 230 blocks: a snapshot took 53 ms or 0.01 ms of CPU time, against 20 ms of padding. It now takes 0.8 ms, and up to 1.8 ms at 10,000 offers | At most four due blocks per snapshot, and one search for the leader. A save of the learner writes a counter instead of every changed block |
| 7 | The coordinator could use up the padding with a large reply, and so put a step's end on the padding's edge on an idle machine. The docs said "on an overloaded machine" | 50 kB took 14 to 20 ms, and 7.5 MB up to 840 ms. In `test_large_reply_does_not_use_up_the_padding`, 2 ms moved a request by 20 ms | 0.5 µs of padding per byte |
| 8 | Two copies of a process used the same draws. The random subset made their noise unequal, but not independent | Two forks shared 34 of 128 draws. The demo's stores were not affected, because each creates its pool after the fork | A pool refuses another process. A store replaces its pool when it learns of another copy, which is before it can release anything after that copy |
| 9 | The tests for forks and global seeds could not fail: they compared random subsets, which differ for equal blocks too. Nothing else checked the generator after a fork, and one revision of OpenDP's repository uses a thread-local one instead of OpenSSL's | The installed wheel links `RAND_bytes`, and 200 forks of a parent that had drawn made 800 distinct draws | The tests compare blocks |

Options for finding 6:

| Option | Result |
|---|---|
| One window for all private decisions | Exact, but one three-day offer would delay all learning in a store that reports only redemptions. Not built |
| Pad by the number of blocks that could be due | About 0.3 s per step for three days of a large store, and useless under overload. Not built |
| **Bound the work** | Chosen. It leaves 1 to 2 ms to the padding. After downtime, 1,000 overdue blocks take four minutes to reach the learner |

### Checked without a finding

| Area | How |
|---|---|
| `rescale_noise` | With q = exp(−1e-9), the draws g and −g − 1 fold to g, with weight q^g (1 + q), so G is geometric. P(G // c ≥ k) = q^(ck) for every integer c ≥ 1. The difference of two independent such variables has weight q^(c·\|x\|). The scale 1e9 is exact as a float, and costs up to 2⁵³ fit in 64 bits |
| OpenDP | `sample_discrete_laplace` in `traits/samplers/cks20/mod.rs` uses only rationals and big integers. The stored revision is not necessarily the wheel's |
| Reuse of a draw | Draws are removed under a lock before use, and never saved. Counts and sums take separate ones. Retries send stored bytes, and a server reveals only the committed sum |
| Saturation and wrapping | A draw saturates with probability exp(−9e9). Reduction modulo 2³² is post-processing |
| Collusion | sinh(ε′ / 2) = 10 sinh(ε / 2) gives 0.78 + 4.53, and ε′ ≤ 10 ε. The store fixes the split, and rounds its share's cost down |
| Sensitivity, ledger, renewal | Read again. A ledger only raises charges, and a clone's grant shows the sum of both copies' charges before its bytes leave |
| Old costs | The version rose in the store's database and configuration, increments, models, envelopes, memos, log records, snapshots, backups, enrolment files and paths. An old state directory releases nothing |
| The planner and the synchronizer | Hold time, tickets and early evaluations read only views, times and counts of checkouts. No client test varied the demand or the catalogue's values and windows; `test_extreme_views.py` now does |
| Errors for some outcomes only | The expected finding again. 2,286 pairs of runs of 150 extreme views, with recent totals, offer values from 5e-324 to 1e12 and time jumps of 1e10 s, raised none and saved only finite state. This is a search, not a proof |
| Whether the audit can fail | Each kind of case has a planted one that must be caught. `sampler-time` can fail only if drawing moves back into the seal. No case would have found 6, 7 or 8: the histories are short, the replies small, and there is one process |

The whole audit passed after the fixes. So had two runs before them, one with 128 processes on four cores.

### What remains

- A snapshot of a virtual machine also copies OpenSSL's generator, which OpenDP offers no way to reseed.
- A step that overruns its padding can show the 1 to 2 ms of finding 6. This review expected that only a second process
  would remove that. [Watermarks](timing-channels.md#closing-outcome-windows) later did.

## Third review

A third model that wrote none of the code read the changes from `235f431` to `02b5dfb` in the client, the store's learner and
planner, the noise, the cohorts and the held uploads, and both pages of docs. It found no way in which an outcome reaches a
request other than through the noised values and the listed timing effects.

### Findings that were fixed

| # | Finding | Evidence before the fix | Fix |
|---|---|---|---|
| 10 | As in finding 7, the coordinator could use up the padding on an idle machine. One long window keeps a watermark on every block. Choosing 16 of them and saving them all is public work, but it was not padded | At 11,700 blocks, 15 ms for the scan and 7 ms for the save, in CPU time on a loaded machine. `test_open_blocks_do_not_use_up_the_padding` failed | 4 µs of padding per 256 checkouts. Padding by the actual number of blocks would have published the number of offline decisions, which depends on eligibility |
| 11 | The docs recommended distributed mode for hiding one store's noised upload | After the launch, every cohort has one member | The docs say that it does not |
| 12 | The docs put an overrun at 20 ms per commit, and did not state that a server can be seen waiting for a block | A step can sync five times. A full batch needs more than one block | Both are stated as limits |

### Checked without a finding

| Area | How |
|---|---|
| Watermarks | Shared decisions keep their own maturity, outcome and key hash, and read nothing from the blocks, so sensitivity and key consumption are unchanged. Scans, checkpoints, evictions and saves are due by time |
| Traffic adjustment | It reads the count of all checkouts, and changes only the local prior. The planner gets the unadjusted model. The learner's own checkout rate depends on eligibility, and reaches no request |
| The servers' distribution | With a geometric magnitude of ratio r and a fair sign, each x has weight (1 − r) r^\|x\| / 2 once the negative zero is dropped. The pairs are independent, so the kept values are independent of which pairs were dropped. 400,000 values at each of ε = 0.08, 0.92 and 4 gave chi-squared p-values of 0.28, 0.49 and 0.73, and no serial correlation. The rank correlation of the draw count with the magnitude was −0.004 in 15,000 calls |
| Reuse of a server's draw | Prefetching changes only when a block starts. A retry or a new leader draws again, and only one memo per batch number is merged. `test_concurrent_calls_use_no_draw_twice` is new |
| OpenDP with a numpy array | The installed `_convert.py` checks the dtype and keeps the array alive |
| Held uploads and cohorts | A hold ends at a merge or a timeout. Cohort sizes derive from noised sums, and the check for garbage still reads only those |
| Errors for some outcomes only | The new discount for jumps might have grown the evidence without bound, until its 32-bit save overflowed. 335 runs of 200 views in extreme cycles, with 40 offers and warnings as errors, stayed below 4e9. This is a search, not a proof |

### What remains

- The timing effects in `docs/privacy.md` are outside ε.
- Choosing the blocks to scan is linear in the open blocks and holds the decision lock.
- The estimator and the demand were not read, because their inputs are noised. This review did not run the statistical audit.

## Fourth review

A fourth model that wrote none of the code read the changes from `02b5dfb` to `93a15a4` in the client, the store's learner and
planner, and the model's encoding. The noise and the accounting did not change. No change lets an outcome into the contents of a
request or lifts the budget.

### Findings that were fixed

All three need a `min_download_interval_s` of at least 120 s, from which a store keeps a download for an offer's start. The default is 0.

| # | Finding | Evidence before the fix | Fix |
|---|---|---|---|
| 13 | The delay until that download came from a reading of the clock after the commit and the refresh, but was added to the time of the previous request. Their running time, which includes the rows of reported outcomes, thus bypassed the padding. Only the random lag, whose range is 18 s or more, masked it | In `test_download_after_the_start_of_an_offer_does_not_depend_on_running_time`, a commit or a refresh that took 5 ms longer moved the request by 5 ms | The delay is computed from the time of the previous request |
| 14 | A view whose time is far from the wall clock set the campaign time from a reading of the clock after the store had replaced its noise draws. The coordinator can cause both, and the kept download then moved with the block's duration | The same test, with 5 ms more for the replacement | The offset is computed from the time of the reply |
| 15 | The kept download ignored the token bucket. This leaked nothing, but broke the limit of 70 plus 230 downloads per day | A catalogue with frequent starts caused 595 downloads in a day at a minimum interval of 120 s, and 358 at 200 s | A download is kept only if the bucket allows it |

The simulator does not run the code of 13 and 14. The fix for 15 changes no delay at an interval of 0 or of more than 376 s, so the
regret benchmark's 0 and 600 s are unaffected.

### Checked without a finding

| Area | How |
|---|---|
| `apply_shift` | Its one branch compares times from views. The rest is array arithmetic. `test_refresh_makes_the_same_calls_for_all_outcomes` now includes a shift |
| Errors for some outcomes only | A view can announce a shift every time, and each can multiply the evidence. 235 runs of 200 views in extreme cycles, with 40 offers and warnings as errors, raised none and stayed below 1e15, against 3e38 for the 32-bit save. This is a search, not a proof. `test_extreme_views.py` now varies shifts and `limits_trigger` |
| The trigger's limit and a view's freshness | They read the demand, the view's age and the store's configuration. A seal still needs mature decisions, budget and the upload interval |
| The minimum download interval | The planner and the engine each enforce it after every accepted view. As before, retries after a failure, `request_sync` and the first request after a restart are outside it and the bucket |
| The model's new fields | NaN, infinite, negative and too large times, wrong types and a history of more than 16 shifts are refused. A step is one byte, within ±2. Stores do not read the history |
| The client's other changes | The check of the database's inode runs at every commit, and a failure stops all releases. The blocklist's error appears only in `get_status`. A terminal now also reports a checkout whose eligible IDs are `numpy.str_` |

### What remains

- The whole audit ran once, on `93a15a4` before these fixes, and passed. No case sets a minimum download interval, so it would not
  have found 13 or 14.
- The planted block of one draw gave 1.03, against 4.07 in the previous run. The load average reached 130, which is the likely cause.
  The timing cases have less power on such a machine.
- The estimator and the demand were not read, because their inputs are noised.

## Fifth review

This is a model's review, not a person's or a formal one. The model wrote none of the code, and had about 35 minutes. It read
the client, the filter, the coordinator's ledger, and the store's planner and learner at `838e16c`, and compared them with
release 0.1.0 (`ce64bd3`).

It first listed what is promised:

1. A key loses at most ε per period, and so does the keyless account, under the lower of two limits.
2. Only the noised values depend on outcomes or eligibility: no byte, size, time or disconnection does.
3. A shared decision is released once, and its bytes never change.
4. No view, ledger or clock from the coordinator raises a budget or lowers the noise.
5. Copies, restores, wipes, renewals and upgrades keep 1 to 3, within the stated limits.

### Findings that were fixed

Each test failed before its fix.

| # | Finding | Evidence before the fix | Fix |
|---|---|---|---|
| 16 | **The padding hid almost nothing below 1 ms.** For held downloads, the thread's sleep had changed from `Event.wait` to `poll`, which rounds its timeout up to whole milliseconds. The timeout is the padding minus the running time, so each request showed that time modulo 1 ms, at no cost to the budget. The release did not have this | Timeouts of 5.05, 5.3, 5.6 and 5.9 ms overshot by 1.11, 0.85, 0.55 and 0.25 ms. The new audit case `padding-time`, whose secret adds 0.4 ms to a commit, gave a bound of 2.27 from 120 trials | `poll` starts on the millisecond grid that ends at the deadline, and a precise sleep ends the wait. The case gives 0 from 400 trials, and 2.08 with the rounding planted |
| 17 | After an internal error, the next step came 0.9 s after the failed step's end. No view is known that causes one | A step that took 5 ms longer moved the next by 5 ms | The delay counts from the step's start |
| 18 | The padding grew with the catalogue and the reply's bytes, but a compressed model of 2.3 kB can describe 10,000 offers. Its decoding takes 10 ms of 20, so the coordinator could move a step's end towards the padding's | `test_compressed_model_does_not_use_up_the_padding` | The padding counts the model's offers too |
| 19 | A granted increment was checked only against the store's own limit. The coordinator no longer sees a key's total, so after `set-budget` lowered the limit, a sealed increment could exceed it | A regular was charged 0.4 under a limit of 0.2 | The lower limit applies |
| 20 | An increment can now name 64 offers, but the noise pool was sized for 32. A seal could wait for a block that it had just started, and then use its draws | `test_largest_seal_waits_for_no_block_that_it_started` | Blocks have 1,024 draws |

The audit had missed 16 because its padded cases have no difference in running time to hide, and the tests of the padding use
a manual clock and never sleep. `select` has microsecond timeouts but fails for descriptors above 1,023, and `timerfd` needs
Python 3.13. Rounding down and sleeping for the rest would leave the moment at which `poll` ends dependent on the running time.

### Checked without a finding

| Area | How |
|---|---|
| The filter | 1,192 random histories of real clients with lost replies, crashes, file and machine copies, running clones, wipes, upgrades, renewals and restored ledgers, except the combinations that `docs/privacy.md` excludes. The regular's exact loss reached 1 in 271 and never exceeded it. Without charges for foreign grants, 18 of 107 exceeded it |
| Receipts, private checkouts, holdouts, coupon codes | Read, and added to the transcripts that `test_non_interference.py` compares |
| The version in a request | A constant |
| Errors of the learner for some outcomes only | 550 random sequences of up to 200 extreme views, clock jumps and outcomes, with warnings as errors and a save and load after each step. None failed. This is a search, not a proof |
| The learner's running time | The largest model with 23 window classes takes 4.5 ms at 60 offers and 63 ms at 10,000, against a padding of 21 and 220 ms |
| The tests can fail | 13 mutations of the client. 11 failed a test. Two that made a receipt's entries depend on eligibility passed, and now fail one |
| The fault checkers | Their changes were read. They are as strict as before for a store without keys, and each of nine planted bugs is reported. Under renewal they allow two budgets in a span just below a period, so they would miss a slightly short one |
| The audit, 17 of 29 cases at their default trials | `regular` 0.75, with metadata 0. Four timing cases 0. Twelve planted bugs, from 1.02 to 3.61. The load average was 40 to 90 |
| The five faults of the release | A restored directory releases nothing again, with or without a ledger. One more visit changes no reported rate, and a cost of 2e-9 is not sent. A store at ε = 0.3 shares. "Never the same coupon twice" loses 0 with `is_private`, and a median of 5.0 without. A keyed regular is guessed in 56 of 80 trials, within the 73% that ε = 1 allows |

### What remains

- A customer with several accounts (two cards, or visits with and without a card) can lose ε on each. In the release, that needed
  both visits to fall into the store's one increment. The worst case is the same, but it is now likely. A key that changes
  at every visit has no bound over time. This follows from the design, and `docs/privacy.md` states it.
- The release allowed one budget in each of the coordinator's periods. One can now hold two, if a store's period ends within it.
  The store's own period still holds one.
- Ten keyless visits within 12 hours are guessed in 77 of 80 trials.
- A key whose customer has contributed is skipped, so many small increments show more about visits than one did. Visits
  were never protected.
- Held downloads were read and tested with a manual clock. No audit case holds a real connection.
- Distributed privacy was not reviewed again.

## Sixth review: distributed privacy and held downloads

This is a model's review. The model had written neither part, but it wrote the checkpoints and resends that it also examined.
It found no leak in the existing code.

| Question | Answer |
|---|---|
| Does the filter's argument need the store's own noise? | No. Each server adds at least the noise of an increment's cost, once, so the costs of a key's increments add as before. The planner reads none of the store's noised values, which here have 1% of the variance |
| Can the coordinator lower the aggregator's noise, or use a seed twice? | No. The costs are bound to the seed, a cohort gets its lowest cost, and seeds are compared within a batch and with all earlier ones |
| After a deletion? | The watermark refuses every deleted seed's sequence number. The coordinator can force deletions, but gains nothing |
| What does the aggregator learn from a checkpoint? | Its length, which follows from totals with both parties' noise |
| Can it use a checkpoint to get more draws? | In the first design, yes: one unused memo per skip. [restores.md](restores.md) has the rule that prevents it |
| Does the end of a hold show a step's length? | No. The descriptor is not watched during the padding, the read comes first in a step, and the next step follows the grid. The new audit case `hold-time` ends a hold during a commit, on the real clock |
| Do partial replies, a lost hold or the hold's fields depend on outcomes? | No. They use a step's start, the grid and reply sizes |
| Does the refresh schedule read `EXCESS_DRIFT_PER_S`? | No. It reads checkout counts and the hour |

The whole audit then passed in one run, with 31 cases at their default trials. docs/privacy.md has the bounds.

Left: `hold-time` uses a pipe, not TLS. A coordinator that refuses thousands of increments can lengthen the store's search for
resends by some milliseconds of the padding, which takes weeks at one increment per upload interval.

## The audit's cases

| Case | Bound | Planted bug | Bound |
|---|---|---|---|
| One checkout; a repeat customer | 0.84; 0.59 | Private decisions uploaded; too little noise; a request after an outcome | 3.66; 1.33; 2.96 |
| A regular through crashes and claimed renewals | 0.72 | Keys not charged; early renewal | 1.69; 2.22 |
| A regular and restores | 0.74 | Foreign grants charged as keyless | 1.49 |
| A regular and an upgrade | 0.71 | The old account charged as keyless | 2.02 |
| Restores that the coordinator hides | 0.69 | Copies trusted | 1.77 |
| Distributed: a dishonest coordinator; aggregator | 0.77; 0.81 | The servers collude | 3.05 |
| Runs that name a level: one checkout; a regular; the first match | 0.80; 0.64; 0.61 | Keys not charged; None for no match | 1.57; 2.96 |
| A regular who uses up a quota | 0.73 | Shared decisions read the private quota; the reserve skips ineligible customers | 2.96; 2.96 |
| The sampler's time, with and without padding | 0; 0 | Noise drawn at the seal | 2.50 |
| The learner's time, with and without padding | 0; 0 | A refresh that waits for the first redemption | 1.39 |
| Closing windows, without padding | 0 | A loop over the due decisions | 2.67 |
| 0.4 ms more work within the padding | 0 | A sleep that rounds to milliseconds | 3.59 |
| The end of a held download | 0 | No padding | 2.54 |
| The duration of a block of noise | 0 | Blocks of one draw | 3.34 |

The client attains ε = 1 in the first eight rows, so the gap to 1 is the intervals' width. Every metadata bound without a planted
bug is 0, and any positive one is a leak. All 39 cases ran once at their default trials, on a loaded AMD EPYC virtual machine, in four commands with
3 to 5 cores each: those of running time at commit `094eeab4`, and the others at `a9f28f23`, which has the same client.
[One bug report](../bugs/privacy-audit-did-not-finish.md) has the audit's own faults. No case measures the running time of a store with caps.

`tests/client/test_non_interference.py` compares whole transcripts exactly, and the fault checkers follow a
regular customer through crashes, restores, clones, renewals and upgrades.
