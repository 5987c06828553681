# K527: a repeated offer printed nothing

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** An added budget started three days late. Overlapping new dates for a used cap were accepted.
- **Cause.** The planner and the store applied the schedule to the total of all periods. The check of new dates knew only disjoint ones.
- **Fix.** The planner grants a share of what was added. New dates or a higher cap begin a new period in the store, for what is left. A later end for a wholly granted cap, also the campaign's, needs confirmation or gives a warning.
- **Test.** tests/client/test_leases.py, tests/coordinator/test_grant_delivery.py and tests/coordinator/test_cap_consequences.py.
- **Cost.** The planner's part needs `upgrade finalize`.
