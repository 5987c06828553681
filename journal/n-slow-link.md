# A link with a 10 s round trip gets no view (open), and a slower hold timed out

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Through a proxy with a 10 s round trip, the replica closes every connection 10 s after accepting it. With
  6 s, the store connects in 25 s and gets a recall in 5.
- **Cause.** granian's TLS listener has a fixed handshake timeout, and its worker takes no parameter for it. A handshake
  needs one round trip, so no change in the store can help. It needs another TLS server, or a proxy that terminates TLS.
- **Checked again.** granian 3.0.0 is the newest available release. A second listener for slow links needs a new port in every store's
  configuration and firewall.
- **Fixed with it.** Held replies counted as instant, so the timeout fell until holds on a link of over 6 s failed.
- **Tests.** `tests/coordinator/test_ingress.py`, as an expected failure; `test_held_downloads.py`.
