# `request_sync()` waited for an attempt from the outage

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After a silent outage of 100 s and the call, stores served a recalled offer for another 11 to 18 s.
- **Cause.** Only the next step read the flag, and the running request had a timeout of up to 30 s.
- **Fix.** A request without progress for 1 s gets one more connection after the call. Aborting it would let frequent calls starve a slow link.
- **Test.** `test_request_sync_does_not_wait_for_an_attempt_from_before_the_link_returned`.
- **Regression.** The next tester found that a call during the outage restarted the timeout, and that a second call did nothing.
  Each call now gets a connection, whose TCP handshake does not count as progress.
- **Cost.** At most three more connections per request. A reply that stalls after its first byte, or a held upload, still waits for its timeout.
