# A gateway's worker crashed when its link closed during a check

- **Found by** an independent tester (a model), with a proxy that closed each link at a random time. No release had it.
- **How it showed.** 20 of 914 closed links ended the worker with an `AttributeError`, and its holds with it.
- **Cause.** The new check for unacknowledged data reads the link's socket. A TLS transport drops that one event loop iteration before it calls `connection_lost`.
  The tests' fake replicas had no TLS.
- **Fix.** Without a socket, nothing counts as unacknowledged.
- **Test.** `test_interval_is_counted_in_every_iteration_while_a_tls_link_closes`, on both event loops.
- **Cost.** None.
