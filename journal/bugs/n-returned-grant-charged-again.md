# A newer backup returned a grant, and the store charged it again

- **Found by** an independent tester (a model), as a lead. Restores of an older and a newer backup charged a refused increment to all customers.
  Conversely, a lost grant hid part of the cost of another copy's grant.
- **Cause.** The store compares total costs, and forgot what a restore had removed from the ledger's.
- **Fix.** It keeps that amount for the next epoch. A foreign grant in a ledger that may lack others has an unknown cost.
- **Test.** `test_own_refused_grant_is_not_charged_again_when_a_newer_backup_returns_it` and `test_lost_grant_hides_no_part_of_a_foreign_one`.
- **Cost.** One trailing field in the store's state.
