# K515: one frozen aggregator replica stopped masked uploads for 251 s at a time

- **Found by** an independent tester (a model).
- **Cause.** The time for sending a body, 1 s for 8 kB, was added to the timeout of the handshakes too.
- **Fix.** It is added only after the TLS handshake, and is at most 16 timeouts. A replica that freezes during a request so costs one wait of about 50 s.
- **Test.** `tests/client/test_hedging.py`.
- **Cost.** Behind a proxy that buffers a whole batch for a slow link, the first attempts can time out before the timeout has doubled enough.
