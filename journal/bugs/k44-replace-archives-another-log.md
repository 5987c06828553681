# K44: `replicas replace` archived another replica's log

Found by an independent tester (a model) of the operator's tools. With one absolute `data_directory` for all replicas,
`replace` moved away the last log, on the operator's host.

**Cause.** The command resolved a path of the replica's host on the operator's host. Absolute key paths had the same
fault.

**Fix.** It archives only inside the replica's own directory. Certificates are not issued if two replicas share a key
path.

**Test.** `tests/admin/test_deployment_files.py`: `test_replace_keeps_*`.

**Cost.** Data at an absolute path is not archived; a replica with old data copies the log by itself.
