# `--host` accepted an IPv6 zone

A lead from an independent tester (a model) of the operator's tools. `init` and `replicas replace` accepted an address
such as `fe80::1%eth0`.

**Cause.** `ipaddress` parses zones, but a zone is local to one host, and a certificate cannot name it.

**Fix.** A member's host with a zone is refused.

**Test.** `test_host_with_a_zone_is_refused`.

**Cost.** None.
