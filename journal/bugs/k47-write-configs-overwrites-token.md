# K47: `write-configs` overwrote a rotated token

Found by an independent tester (a model) of the operator's tools. A store whose token was rotated during `write-configs`
got 401 with its new file.

**Cause.** The command wrote from the token hashes that it had read at its start.

**Fix.** Writers lock `stores/` and read the hashes under the lock. The change to the cluster precedes the lock.

**Test.** `tests/admin/test_deployment_files.py`: `test_write_configs_keeps_a_token_that_was_rotated_after_its_start`.

**Cost.** One more request for the list of stores. The file of `rotate-token` waits for a running `write-configs`.
