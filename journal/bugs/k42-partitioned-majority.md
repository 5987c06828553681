# K42: A forced start took a partitioned majority as stopped

- **Found by** an independent tester (a model) of the operator's tools. Two epochs acknowledged uploads. A restore into the
  operator's copy of a directory also reported success.
- **Cause.** Any failed connection counted as a stopped replica, and nothing checked the host.
- **Fix.** Only a refused connection counts, and the replica's address must be local.
- **Test.** `tests/admin/test_recovery.py`.
- **Cost.** A lost host needs `--assume-stopped`, and NAT needs `--assume-local`.
