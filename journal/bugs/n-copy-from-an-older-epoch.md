# A copy of the settings from two epochs back was ignored

- **Found by** an independent tester (a model), as a lead. A revocation that only this copy held was lost. The copy of a later epoch also
  overwrote changes that it lacked. After a way back, replicas logged repeated changes as lost.
- **Cause.** Copies were ordered by their last change, although restores make the histories branch.
- **Fix.** Each copy records the epoch of each field's last write. If neither copy includes the other, the later write wins for each field.
  An epoch that an old release began supersedes the earlier ones. The message is gone.
- **Test.** `test_copies_of_several_epochs_give_all_changes_in_any_order`, of whose 100 seeds 94 failed, and
  `test_copy_from_two_epochs_back_adds_its_changes_to_a_later_import`.
- **Cost.** After a restore, the state and every copy keep one entry per changed field for good.
