# `close()` returned while the state directory was locked

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With 8 s fsyncs, the application could not open its store again. Slower ones made `close()` report a loss.
- **Cause.** The final commit and the release had the 15 s timeout of a commit that can be repeated.
- **Fix.** While a store closes, only the 60 s limit of `close()` applies. It raises unless both have completed.
- **Test.** `test_close_waits_for_a_slow_disk_and_unlocks_the_directory`.
- **Cost.** On a hung disk, `close()` takes the whole 60 s.
