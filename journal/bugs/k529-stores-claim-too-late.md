# K529: a new or wiped store missed the next flyer

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 0 prints in the first three days.
- **Cause.** A store claimed only while its view had a capped offer, which is after that offer's first round.
- **Fix.** A view says whether the chain has claims, and a store then claims for good. The planner also counts a connected store without a claim, unless it runs 0.3 or earlier.
- **Test.** tests/client/test_leases.py and tests/coordinator/test_grant_delivery.py.
- **Cost.** One byte in a view. A wiped store needs the upgrade.
