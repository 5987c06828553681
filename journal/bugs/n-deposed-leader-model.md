# After a leader change, the model lacked an operator's change

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Views and reports kept an excluded store, 8.2% for an expected 5.3%, until the next regular publication.
- **Cause.** The deposed leader's older model was logged first, and the new leader's was rejected. The new leader saw the revision that it
  expected, took that model for its own, and withheld later ones as unchanged.
- **Fix.** The estimator also compares the logged basis with that of its last job.
- **Test.** `test_leader_publishes_again_after_its_model_lost_to_that_of_a_deposed_leader`.
- **Cost.** None.
