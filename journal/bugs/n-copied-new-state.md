# The copy of a state that had never connected shared nothing on a restored chain

- **Found by** an independent tester (a model), as a lead. `stores confirm-new` did not help.
- **Cause.** Every copy was charged for unknown grants, which no confirmation removes.
- **Fix.** A state without any reply follows the rule for a new state, copied or not.
- **Test.** `test_copy_of_a_state_that_never_connected_counts_as_a_new_state`.
- **Cost.** None.
