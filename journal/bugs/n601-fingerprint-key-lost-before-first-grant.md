# N601: a recovered store without a grant billed repeated redemptions twice

- **Found by** an independent tester (a model), as a regression of K542's fix: 40 redemptions for 20.
- **Cause.** The store's secret keys the fingerprints of redemptions, and reached `charges.backup` only with the first grant.
- **Fix.** A process's first commit writes the secret to each of the two files that lacks it and has no accounts.
  Such a file does not mark the store as rebuilt, and a file with accounts takes precedence over it.
- **Test.** `test_recovered_store_without_a_grant_counts_a_repeated_redemption_once`.
- **Cost.** Two small synced writes at a store's first start, and two reads at each start.
- **Open.** The key is lost with the database and both files. The xfail
  `test_redemption_that_is_repeated_after_the_loss_of_a_store_without_a_grant_counts_once` shows that.
