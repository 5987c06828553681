# A deleted state directory changed the agent's token

**Found by.** An independent tester (a model) of the client.

**Symptom.** After the state directory was deleted, every terminal got 401 and served a recalled offer, while the agent
showed no error.

**Cause.** The default token was kept only in the state directory, and a missing token is drawn again.

**Fix.** The agent keeps a copy beside `store.toml`, and restores it if both the token and the database are missing.
Deleting only `agent-token` still replaces the token. Moving the default file was rejected, because terminals read it at
its documented path.

**Test.** `test_token_outlives_the_state_directory_and_can_be_replaced`, on a real agent.

**Cost.** A second private file. If the directory of `store.toml` is not writable, the agent logs a warning and has no
copy.
