# A slow disk delayed recalls

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With 12 s fsyncs, a recall took up to 40 s.
- **Cause.** The background thread read no reply and renewed no hold while it waited for a commit.
- **Fix.** After four snapshots of such waiting, `RecallPoller` downloads the catalogue on its own thread and connection.
  That catalogue only withholds. The next tester found that a restart forgot it, so it is now saved.
  Recalls now take at most 3 s in the same scenario.
- **Test.** `test_recalls_arrive_while_a_commit_waits_for_the_disk`.
- **Cost.** One request per 3.6 s of waiting, which also fetches each new model once more.
