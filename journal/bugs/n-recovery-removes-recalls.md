# The recovery from a damaged state removed the saved recalls

- **Found by** an independent tester (a model) of the clients, as a lead.
- **Symptom.** After `store.sqlite3*` was moved away, an agent served a recalled offer from `store.toml` until its first view.
- **Cause.** The recalls were in `store.sqlite3.recalls`, which that pattern matches.
- **Fix.** The file is `recalls.backup`. No release had the old name.
- **Test.** `test_recall_survives_the_recovery_from_a_damaged_state`.
- **Cost.** None.
