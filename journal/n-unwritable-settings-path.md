# An unwritable `settings_path` went unnoticed

- **Found by** an independent tester (a model) of the operator's tools. The shipped unit made the advised path read-only, and a restore revived a token.
- **Cause.** The failure was only logged, and no page named `ReadWritePaths`.
- **Fix.** `status` warns, and the unit and the docs name the setting. The replica keeps serving.
- **Test.** `test_status_warns_while_a_replica_cannot_write_its_copy_of_the_settings`.
- **Cost.** None.
