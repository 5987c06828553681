# The way back revived a replaced admin token

- **Found by** an independent tester (a model) of the operator's tools. `--new-admin-token` had replaced it after the upgrade.
- **Cause.** That option runs on a replica's host, and leaves no command in the operator's records.
- **Fix.** The way back's restore repeats the option. The code is unchanged.
- **Test.** None: it is a step in the changelog.
- **Cost.** The operator must remember it. Otherwise the current token stops working.
