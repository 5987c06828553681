# A wiped store charged its customers twice in an epoch that 0.2 had begun

- **Found by** an independent tester (a model) of privacy, after the way back and a second upgrade: 82 decisions of 60 customers left the store.
- **Cause.** Only a restore by 0.3 marked the ledgers as incomplete.
- **Fix.** The upgrade of a restored chain marks those of all stores that have had contact.
- **Test.** `test_wiped_store_spends_nothing_in_an_epoch_that_an_old_release_began`.
- **Cost.** On such a chain, a wiped store that never had a grant needs `stores confirm-new`.
- **Open.** A store whose first contact that restore lost too looks new, as with [rolled-back copies](k35-wipe-and-restore.md). Marking those
  would make an upgrade stop every store that has yet to start from sharing.
