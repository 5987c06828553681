# Two copies of a store delayed each other's recalls

- **Found by** an independent tester (a model) of the core.
- **Symptom.** One copy served a recalled offer for up to 20 s.
- **Cause.** A store's new hold ends its old one. The other copy then waited as if the replica were full.
- **Fix.** If a hold was accepted and ended early, the next starts 5 s after it did. That works for any number of copies.
- **Test.** `test_recall_reaches_a_store_whose_copy_ends_its_holds`.
- **Cost.** Copies on one replica send four times as many heartbeats.
