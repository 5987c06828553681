# With `allow_slow_handshakes`, silent peers used up a worker's descriptors

- **Found by** an independent tester (a model) of the core.
- **Symptom.** After 600 idle connections, a replica with a limit of 1,024 files answered nothing, long after the header timeout.
- **Cause.** The relay's TLS shutdown waited for the peer for 4,500 s, the time for the largest reply on the slowest link.
- **Fix.** Every 10 s, the relay aborts a closing connection that has no unsent bytes. It asks the kernel, because the TLS transport hides its socket's buffer.
- **Test.** `test_silent_client_is_disconnected_after_the_http_server_has_closed`.
- **Cost.** One task for each closing connection, only with that setting.
