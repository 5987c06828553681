# N602: a restored store subtracted a withdrawal twice

- **Found by** an independent tester (a model), as a regression of K428's fix.
- **Cause.** Each process has its own series, so both histories counted the withdrawal, and it had no fingerprint.
- **Fix.** It has one, with the letter W.
- **Test.** `test_withdrawal_that_a_restored_store_repeats_counts_once`.
