# The delayed retry of a recall undid a later resume

- **Found by** an independent tester (a model), as a lead. The request of an interrupted command was applied after the recall and a resume.
- **Cause.** After a conflict, a recall [had no base position](n-price-script-starves-recall.md).
- **Fix.** The retry has one, and conflicts only with changes that reinstate its offer or store.
- **Test.** `test_delayed_retry_of_a_recall_does_not_follow_a_reinstatement`.
- **Cost.** Up to 2,052 more positions in a snapshot.
