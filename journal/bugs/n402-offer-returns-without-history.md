# N402: a retired offer returned with a cap that no record covered (also N404)

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 117 prints of 60, if it was retired after a restore and before `upgrade finalize`. 159 of 60, if it had no cap before.
- **Cause.** The state has no cap of such an offer.
- **Fix.** After a forfeit and `confirm-caps --later`, its return with a print cap needs confirmation. Otherwise it gives a warning.
- **Test.** tests/coordinator/test_cap_consequences.py.
- **Cost.** None.
