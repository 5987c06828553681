# An ended offer ignored an exchange of stores between segments

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After one import exchanged two segments' stores, an ended offer kept 41% for a true 5%.
- **Cause.** `is_outdated` compared the sum of the rows' segment indexes, in which moves can cancel out.
- **Fix.** It compares a checksum of each row's store and segment.
- **Test.** `test_ended_offer_follows_an_exchange_of_stores_between_segments`.
- **Cost.** The checksums take about 0.1 s of CPU time in each estimator run with 400,000 rows.
