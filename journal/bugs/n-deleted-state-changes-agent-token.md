# A deleted state directory changed the agent's token

**Found by.** An independent tester (a model) of the client.

**Symptom.** After the state directory was deleted, every terminal got 401 and served a recalled offer, while the agent
showed no error.

**Cause.** The default token was kept only in the state directory, and a missing token is drawn again.

**Fix.** The agent keeps a copy beside `store.toml`, and restores it unless a marker file shows that the state directory has had a token.
The first fix took the database for that marker. The next tester showed that any start which created the database without restoring the token, as
on a full disk, then replaced it. An agent that cannot write the token now uses the copy.
Deleting only `agent-token` still replaces the token. Moving the default file was rejected, because terminals read it at
its documented path.

**Test.** `test_token_outlives_the_state_directory_and_can_be_replaced` and the two that follow it, on a real agent.

**Cost.** A second private file and the marker. If the directory of `store.toml` is not writable, the agent logs a warning and has no
copy.
