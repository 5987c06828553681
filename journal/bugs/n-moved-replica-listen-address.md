# A moved replica of an IPv6 deployment was unreachable

- **Found by** an independent tester (a model) of the operator's tools, with `replicas replace --host`.
- **Cause.** That command and `replicas add` reset `listen_address` and `listen_host`, also the documented `::`.
- **Fix.** They keep a wildcard that the operator has set, unless the new host is an address of the other IP version.
- **Test.** `test_moved_replica_keeps_a_wildcard_listen_address`.
- **Cost.** None.
