# A wiped store charged its customers twice in an epoch that 0.2 had begun

- **Found by** an independent tester (a model) of privacy, after the way back and a second upgrade: 82 decisions of 60 customers left the store.
- **Cause.** Only a restore by 0.3 marked the ledgers as incomplete.
- **Fix.** The upgrade of a restored chain marks every ledger, and the chain then counts as one that has lost its copies of the settings.
  A first fix marked only stores with a contact, and so missed those whose contact or enrolment that restore had lost.
- **Test.** `test_wiped_store_spends_nothing_in_an_epoch_that_an_old_release_began`.
- **Cost.** On such a chain, every store that starts without a state needs `stores confirm-new`, also one that is enrolled later.
