# A recall that arrived on a full disk was forgotten in an offline restart (partly fixed)

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The agent restarted without its link, and served the recalled offer again. So did a terminal that had saved the recall.
- **Cause.** Only a commit saved a recall. A ranking named only the saved view, so the restarted agent did not look older to a terminal.
- **Fix.** The store overwrites a compressed copy of each new catalogue in `recalls.backup`, which is padded to the uncompressed
  size and so needs no new space. A ranking has a `recall_version`, and a terminal decides alone while its agent is behind that.
- **Tests.** `test_recall_that_no_commit_has_saved_survives_an_offline_restart`, `test_terminal_keeps_a_recall_that_its_agent_could_not_save`.
- **Gaps that the next tester found.** A store with a damaged state ignored the file, and now reads and writes it. A catalogue that did not fit
  destroyed the file, which now keeps only the offers that the store can serve. After a pause and a resume, a restarted agent had no `recall_version`.
- **Cost.** After a pause and a resume on a read-only disk, terminals of a restarted agent decide alone until it saves a view.
  One file of at least 4 kB, written at each start and each change of the catalogue, and synced only after a failed commit.
- **Open.** A read-only disk takes no write, and neither may a full copy-on-write one. The restarted store then has exactly the files of
  one that never got the recall, so no fix is possible. The first test expects that failure. Terminals keep the recall.
