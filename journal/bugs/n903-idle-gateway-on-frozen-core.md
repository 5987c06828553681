# N903: an idle gateway stayed on a replica whose core was frozen

- **Found by** an independent tester (a model). No release has it.
- **How it showed.** `status` reported the gateway as down while its `/readyz` returned 200. Only a store's request ended the link.
- **Cause.** Any received byte reset the link's silence timeout, and a replica's worker answers the new pings without its core.
- **Fix.** Only a grant, a response to a request or an incomplete frame resets it. The gateway moved after 0.7 s.
- **Test.** `tests/gateway/test_failover.py::test_gateway_leaves_a_replica_that_answers_pings_and_sends_no_grant`.
- **Cost.** As in 0.4.0, an idle gateway also leaves a core that is only busy for 0.6 s.
