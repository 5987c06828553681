# A test connected to a gateway_port before the replica listened

- **Found by** a run under load: `test_core_divides_its_queue_between_the_links` raised `ConnectionRefusedError`.
- **Cause.** Each replica opens a new `gateway_port` at its next reload of replica.toml. The test waited for a gateway, which is ready with any replica, and then connected to the first.
- **Fix.** `open_link` in `tests/gateway/test_link.py` waits for the listener. The test also counted on the gateway's link to that replica, so it opens one more idle link.
- **Test.** With the first replica's reload delayed to 15 s, the test raised that error before the fix, and failed its last assertion in three runs of six without the additional link.
- **Cost.** None.
