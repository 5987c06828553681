# A restore or the way back dropped a command that was interrupted and then repeated

- **Found by** an independent tester (a model) of the operator's tools. After `stores rotate-tokens` or `stores import`, every new `store.toml` got 401.
- **Cause.** The first run had committed, so the second planned no change, and neither confirmed the record nor copied the settings.
- **Fix.** A command that plans no change copies the settings too, and each copy's receipts confirm the records.
- **Test.** `test_repeated_command_confirms_the_record_of_its_interrupted_run`.
- **Cost.** Such a command, or a dry run, downloads the settings if its copy is outdated.
