# The dashboard's numbers

**Certainty.** Overlapping intervals do not tell a manager whether to act, so each leader has its probability of being
best, from 2,000 fixed draws over the 64 offers with the highest upper bounds. Offers without evidence compete by their
prior: otherwise the first offer with any evidence would be 100% sure.

**Chain-wide errors.** The models give no covariance between segments, and they share the chain's mean. Treating them
as independent would narrow the interval by up to the square root of the segment count, so they are added linearly.

**Gain.** No replica knows what stores serve or earn. The page shows what the model implies for each segment's leader
against a random offer, says so, and points to the holdout.

**History.** Keeping past models would cost 256 models a point. A point holds the 12 leading values of each ranking,
and the interval doubles at 64 points, so the record spans any campaign in at most 2.5 MB. It is its own logged command,
so the estimator does not know of it and every replica shows the same chart.

**CPU.** The release built a record for every offer of every segment to show one ranking. With arrays for all and
records for 100 rows, 120,000 stores, 600 offers and 256 segments took 0.64 s. Most of the rest was the loop over the
accounts; comprehensions and `bincount` per batch gave 0.33 s (worst of five 0.38 s, load average near 50). The new
learner's models are slower to decode, and one run took 0.55 s at a load average near 40, so decoded rates are cached.
At a load average of 14 a page takes 0.24 s, and 0.25 s (worst 0.31 s) with new models.

**Refresh.** A `meta refresh` loses the search field, and shows the browser's error page for good once a replica is
down. One script, allowed by its hash, replaces the sections that changed. The browser test found that a replica
without state answered "internal error", because its status read the state.

# The holdout's interval

Stores are the unit of assignment, so the interval must come from differences between stores; a binomial interval over
checkouts would be far too narrow. One holdout store per block balances traffic best, but leaves no variance estimate
within a block, so each block has two. With few blocks the variance has few degrees of freedom, hence Student's t.
Satterthwaite's formula with one degree per block underestimates them, which makes small holdouts conservative.

`python -m benchmarks.holdout_coverage`, 2,000 chains per row, with a true gain near 50%:

```
stores  share  missing  coverage  median width
40      0.2    0.0      94.2%     156.9%
200     0.05   0.0      95.2%     144.9%
1000    0.05   0.0      95.7%     51.3%
1000    0.1    0.1      96.2%     36.4%
12000   0.01   0.0      96.4%     30.1%
12000   0.05   0.0      95.9%     12.7%
```

The width comes mostly from the stores' levels, which the blocks do not predict. A past period's value per store, as a
covariate, should narrow it; that is not built.

# Rotating all tokens

A fixed overlap either cuts off the stores that are late or leaves all old tokens valid for as long as the slowest
store needs. Instead, each old token ends when its store first uses the new one, which replicas report with their
clock ticks, and the operator ends the rest. The tick names the token's hash, so a late report cannot end the overlap
of a later rotation.

## Exact definitions

| Item | Meaning |
|---|---|
| Per checkout | Value times mean redemption rate; chain-wide, the mean over all stores that are not revoked, with 0 where the offer is not served. Single stores vary more |
| Redemption rate | As of the last published model. An offer that is not active shows its recorded result |
| 95% interval | Includes the errors of the chain's level, the delay and the eligible share, and every rate that the offer's own evidence allows. It can reach 100% until increments have waited for most of the outcome window, and without any redemption, because reports may still come |
| No usable evidence yet | The offer's increments have no weight, are newer than the last model, or were sealed before its redemptions could arrive |
| Chance best | Under the last published model. It includes the uncertain delay of each outcome window, but not that of a single offer whose late redemptions no increment has shown yet. Errors that offers share cancel, so it can be high although their intervals overlap. A segment has a leader only once its own stores have usable evidence |
| Estimated gain | Each segment's leader against a random offer, by the model. A holdout measures the real gain |
| Over time | The recorded values of the leading offers, on up to 32 days that span the campaign |
| Budget left | The percentage omits the same stores as "Runs out", unless no store remains. The counts include them |
| Runs out | The budget left divided by the last day's spending, unless most stores renew before; too early at a launch. It leaves out a holdout, and stores without a contact in seven days |

Tables show 100 rows at a time, and exports all. In CSV, text that a spreadsheet would evaluate gets a leading apostrophe. At
120,000 stores, 600 offers and 256 segments, a page takes 0.6 s of CPU (`python -m benchmarks.large_state --segments 256`,
on a busy AMD EPYC virtual machine).
