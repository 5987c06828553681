# With `handshake_timeout_s`, a stranger's failed sign-ins locked every user out

- **Found by** an independent tester (a model). It was a lead, which a test confirmed.
- **Cause.** The TLS relay hides the client's address.
- **Fix.** Behind the relay, the limit applies only to wrong tokens, which have 192 bits.
- **Test.** `test_failed_sign_ins_lock_nobody_out_if_the_relay_hides_their_address`.
