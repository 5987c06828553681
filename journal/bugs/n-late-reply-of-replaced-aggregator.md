# A late reply of a replaced aggregator refused a counted increment

- **Found by** an independent tester (a model) of the core, in the code. It was reproduced only on the state machines.
- **Symptom.** The previous aggregator's refusal, logged after `aggregator connect --replace`, rejected an increment that the new one then added.
  Its last reply in a replay ended the replay of the new one.
- **Cause.** Both aggregators number their batches from 1, and only `MergeCohorts` named its aggregator.
- **Fix.** Every logged reply has `aggregator_key`. It is empty in existing logs, which replay as before.
- **Tests.** `test_late_refusal_of_the_previous_aggregator_drops_no_increment`, `test_late_reply_of_the_previous_aggregator_ends_no_replay`.
- **Cost.** 66 bytes for each such command.
