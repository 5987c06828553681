# A link with a 10 s round trip gets no view (open by default), and a slower hold timed out

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Through a proxy with a 10 s round trip, the replica closes every connection 10 s after accepting it. With
  6 s, the store connects in 25 s and gets a recall in 5.
- **Cause.** granian's TLS listener has a fixed handshake timeout, also in 3.0.0, the newest release. A handshake needs one round trip,
  so no change in the store can help.
- **Fix.** With `allow_slow_handshakes`, each worker terminates TLS on its event loop, with a timeout of 60 s, and relays the bytes to
  granian over a Unix socket. The port and the stores' files stay the same. A second listener would need changes in every store's
  configuration and firewall.
- **Result.** Through a TCP proxy with a 12 s round trip, a store got its first view in 44 s, an acknowledgement in 38 s and a recall in 18 s.
  The proxy does not delay the TCP handshake, and the kernel had no `netem`.
- **A gap that the next tester found.** granian closes a connection 30 s after the relay has buffered its reply, and a shutdown timeout of 60 s
  then cut that reply off. The timeout now covers the slowest reply that a store accepts.
- **Fixed with it.** Held replies counted as instant, so the timeout fell until holds on a link of over 6 s failed.
- **Tests.** `tests/coordinator/test_ingress.py` runs with both settings, and expects the slow handshake to fail with the default.
  Also `test_tls_relay.py` and `test_held_downloads.py`.
- **Cost.** Three descriptors per connection, and most of the capacity in a storm.

`python -m benchmarks.storm --replicas 1 --cores 1 --workers 1 --stores 1000`, three alternating runs each:

| TLS in | Exchanges per core-second | p99, s | Timeouts |
|---|---|---|---|
| granian | 1,079-1,187 | 0.12-0.31 | 0 |
| The relay | 285-375 | 1.8-2.4 | 36-286 |

That storm overloads the relay, and its figures include the hedges that follow. Every chain has storms and few have such a link,
so the relay is off by default.

## A configurable timeout, and an attempt to delete the relay

`handshake_timeout_s` replaces the switch. granian's timeout is still fixed, so any other value than 10 needs another TLS server.
The plan was to delete the relay, on the guess that its Unix socket and second HTTP hop were the cost. An HTTPS server on the event loop
(uvloop's TLS, h11, 180 lines) passed all tests of the ingress, and was no faster. Exchanges per core-second, alternating runs on a loaded host:

| Stores a second | granian | The relay | The server on the event loop |
|---|---|---|---|
| 150 | 367-397 | 262-283 | 264-285 |
| 333, without hedges | 589-606 | 363-377 | 343-368 |
| 500 | 609-720 | 227-354 | 154-242 |
| 1,000 | not run | 322-564 | 264-366 |

It saved two descriptors per connection, and lost up to half of the capacity in an overload, so it was dropped and the relay stays.
What both share is TLS in Python. httptools instead of h11 was not tried, because it would not make that server fit to be the default.
`TCP_DEFER_ACCEPT` would pass the test, whose client is silent, but not help a real link: the round trip follows the ClientHello.

The default therefore stays at 10 s. With gateways, one of them can have the longer timeout, and a slow store's failover finds it.
