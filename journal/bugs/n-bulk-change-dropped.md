# A restore dropped a whole recorded change

- **Found by** an independent tester (a model) of the operator's tools. A recall or revocation of many IDs was lost if one of them
  had been added through the API.
- **Cause.** The repeated change failed as a whole on the unknown ID.
- **Fix.** The copies of the settings usually hold the addition. Otherwise the change is repeated for the known IDs.
- **Test.** `tests/coordinator/test_restore_histories.py`.
- **Cost.** None.
