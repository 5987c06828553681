# A restore loses an increment of a store at the limit of all its grants (open)

- **Found by** [the promise check](../design/promise-check.md), with `--seed 8603 --phases 2 --phase-duration 180`, after the last fixes of this release.
- **Symptom.** The final totals lacked one of a store's 46 acknowledged increments. Its `last_error` said so, and `stores list` showed no missing one.
- **Cause.** The sum of a store's grants is limited to 2^53 nanoepsilon, and this store paid ε = 200,000 for each. It had 45 grants and a pending 46th increment
  when a backup was restored. A store learns of a new epoch from a reply, so it first reserved the pending one, which took the last grant. The resend of the 45th was then refused.
- **Reach.** The limit is 9 million ε: at ε = 1 and one increment every ten minutes, 171 years. At ε = 1,000, it is two months.
- **A fix** could let the resends that a restore exempts from the other limits exceed this one too, or refuse a larger ε. It was not tried.
- **Test.** `tests/client/test_lifetime_limit.py` has a strict expected failure, and the same history below the limit.
