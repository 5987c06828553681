# An unwritable `settings_path` went unnoticed

- **Found by** an independent tester (a model) of the operator's tools. The shipped unit made the advised path read-only, and a restore revived a token.
- **Cause.** The failure was only logged, and no page named `ReadWritePaths`.
- **Fix.** `status` and an alert warn, and the unit and the docs name the setting. The replica keeps serving.
- **Test.** `test_status_warns_while_a_replica_cannot_write_its_copy_of_the_settings`.
- **Cost.** One metric and one alert.
- **Open.** If nobody acts on them, a restore has only [outdated copies](k35-wipe-and-restore.md) or [none](k39-api-changes-and-failed-commands.md),
  and prints the time after which changes from the API are lost. Refusing changes would block recalls, and refusing to start would let
  the disk of a backup stop a replica, so neither was built.
