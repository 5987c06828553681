# A restore lost an increment of a store at the limit of all its grants

- **Found by** [the promise check](../design/promise-check.md), with `--seed 8603 --phases 2 --phase-duration 180`.
- **Symptom.** The final totals lacked one of a store's 46 acknowledged increments. Its `last_error` said so, and `stores list` showed no missing one.
- **Cause.** The sum of a store's grants is limited to 2^53 nanoepsilon, and this store paid ε = 200,000 for each. It had 45 grants and a pending 46th increment
  when a backup was restored. A store learns of a new epoch from a reply, so it first reserved the pending one, which took the last grant. The resend of the 45th was then refused.
- **Reach.** The limit is 9 million ε: at ε = 1 and one increment every ten minutes, 171 years. At ε = 1,000, it is two months.
- **Fix.** From log format 5, a resend that is exempt from the other limits is exempt from this one too. The ledger's sum stays at 2^53, because stores decode no larger number,
  and the store gets no new grant. A lower limit for new grants would have left room, but stops stores sooner and fills after repeated restores.
- **The first fix** left `period_cost` unbounded, so a faulty store could have made its ledger undecodable, and later overflowed a column. A reviewer (a model) found that by reading.
- **Test.** `tests/client/test_lifetime_limit.py` has this history, which failed, and the same one below the limit.
