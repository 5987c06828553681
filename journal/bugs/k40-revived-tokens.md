# K40: A restore revived replaced tokens

- **Found by** an independent tester (a model) of the operator's tools. A lost admin token worked after a second restore, and a
  rotated store token after one.
- **Cause.** Neither `--new-admin-token` nor the first use of a new token is an operator change, so no record had them.
- **Fix.** The copies of the settings hold both. Any copy can end a rotation's overlap, and the admin token of the latest epoch
  wins.
- **Test.** `tests/admin/test_recovery.py`, `tests/coordinator/test_restore_histories.py`.
- **Cost.** None.
