# K49: An interrupted `replicas add` could not be repeated

Found by an independent tester (a model) of the operator's tools. The repeat refused a deployment of four replicas.

**Cause.** The command counted its own partial output as replicas.

**Fix.** It derives the new replicas from the first three. If all five exist, the addresses must match and their
settings stay.

**Test.** `tests/admin/test_deployment_files.py`: `test_interrupted_replicas_add_is_repeatable`.

**Cost.** Repeating a completed run issues new certificates to the two replicas; the old ones stay valid.
