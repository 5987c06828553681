# N804: a store printed its best offer only for the few customers who match it

- **Found by** an independent tester (a model). With 2% of the customers at the offer's top level and the others at level 0, 5 of 16 stores lost 68% all week.
- **Cause.** The offer counted as matched, so it got no test of its own, and levels were tested only over all offers together. The shared lifts predicted an eighth of its true rate at level 0.
- **Fix** (`prepare_leader_tests`). The offer that leads at its top level, by one standard error of the store's own redemptions, competes with that lift at every level, until a sequential test refutes it there.
  The chain's counts are part of that test. Requiring a lead of 1.5 times left 2 of 16 stores locked in.
- **Result,** after 6,000 checkouts, on 24 unused seeds: 1 store still loses over 20% in the tester's case (before: 5 of 16). With 10% matching and a rate of 0.2, none does (before: 13 of 16).
- **Test.** `test_best_offer_is_found_although_few_customers_match_it`, formerly an expected failure, and now with a limit of 10% instead of 50%.
- **A bug of the fix.** It returned early without a leader, so the refresh's time depended on outcomes. `test_refresh_and_save_make_the_same_calls_for_all_match_levels` found that, and the branch is gone.
- **Left.** The offer must first show its lead among the few matching customers. An expected failure has the seed at which it does not.
- **Cost,** together with N803, on unused seeds: `eight-stores-matches:3101-3104` has 1.01, 1.01, 1.11 and 1.01 times the earlier regret, and `campaigns:3100-3101` 1.06 and 1.01.
