# Two timeouts of the supervisor were never reset

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| An independent tester (a model) of the core | With fsyncs of 1.2 s, a member was killed as stalled just after its start | The stall timer included the admission | It begins with the process | `test_duration_of_an_admission_does_not_count_as_a_stall` |
| A developer (a model), in the code | After three expiries, a hung learner blocked an unrelated replacement for 8 minutes | `LearnerTimeout` doubled for the life of the process | It resets once no replica has waited for 60 s | `test_timeout_of_a_running_learner_doubles_until_no_replica_waits` |

**Cost:** None.
