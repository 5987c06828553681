# N12: a late request undid newer changes

Found by an independent tester (a model) of the operator's tools. A paused replica applied the request of an interrupted
command when it resumed.

**Cause.** A change applied at any position.

**Fix.** Every command states its base position, as for K37. An API client can do so too.

**Test.** `test_delayed_request_does_not_revert_a_pause`.

**Cost.** None.
