# An ended offer ignored an exchange of excluded stores

- **Found by** an independent tester (a model) of the reports' fixes.
- **Symptom.** After `stores include A` and `stores exclude B` between two estimator runs, an ended offer kept 19.8% for a true 15%.
- **Cause.** `is_outdated` compared only the number of rows and their segments, which were the same for both stores.
- **Fix.** Any change of the exclusions outdates the summary of an offer that has excluded rows.
- **Test.** `test_ended_offer_follows_an_exchange_of_excluded_stores`.
- **Cost.** Each change of the exclusions refits those ended offers.
