# K45: A repeated `token rotate` reverted admin.toml

Found by an independent tester (a model) of the operator's tools. After a failed run and a rotation of the authority,
new store files trusted the retired authority.

**Cause.** The whole pending file of the failed run was renamed over admin.toml.

**Fix.** Only its token is reused. Commands that rewrite admin.toml or the replicas' files lock the deployment
directory.

**Test.** `tests/admin/test_deployment_files.py`: `test_repeated_token_rotation_changes_only_the_token`.

**Cost.** Those commands wait for each other. Recalls and revocations take no lock.
