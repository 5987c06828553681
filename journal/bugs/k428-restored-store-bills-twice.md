# K428: a restored store billed a redemption twice, and a rollback lost a day's shorter history

- **Found by** an independent tester (a model); see store-side-of-flyers.md.
- **Cause.** Counts have no identity, and a rollback that the copy detector cannot see continued the day's series.
- **Fix.** Each process has its own series, and exports have keyed fingerprints of redemptions and offline prints (design/exact-bills.md).
- **Test.** `test_sum_of_all_exports_equals_the_books`.
