# Stores that had not started yet never shared after a restore

- **Found by** an independent tester (a model) of the operator's tools. After a forced start, the loss of all disks or a repeated
  restore, they showed a spent budget, and nothing said why.
- **Cause.** The fix for wiped stores needs a majority of the replicas' copies of the settings. It took every unresolved account
  in a copy as connected, and reported nothing.
- **Fix.** A copy says whether it covers the earlier epochs, so a repeated restore resolves the same stores. Where the copies are
  lost, a new store and a wiped one cannot be told apart: the restore, `status` and the store's `last_error` name the remedy, and
  `stores confirm-new --all` applies it.
- **Test.** `tests/client/test_restored_budget.py`, `tests/admin/test_recovery.py`.
- **Cost.** One command after the loss of most hosts.
