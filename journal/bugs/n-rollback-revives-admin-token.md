# The way back revived a replaced admin token

- **Found by** an independent tester (a model) of the operator's tools. `--new-admin-token` had replaced it after the upgrade.
- **Cause.** That option runs on a replica's host, and leaves no command in the operator's records.
- **Fix.** `tools/convert_changes.py` ends with a change to the token of `admin.toml`. Without that file or any copy of the settings,
  it asks for `--new-admin-token`. The copy's own token is outdated if no command has run since the replacement.
- **Test.** `test_last_converted_change_sets_the_current_admin_token`.
- **Cost.** None.
