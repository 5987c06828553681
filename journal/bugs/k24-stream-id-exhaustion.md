# K24: exhausted HTTP/2 stream IDs crashed a replica

**Found by:** an independent tester (a model) of the platform.

**How it showed:** With the IDs skipped forward, the replica exited.

**Cause:** h2's error was not caught.

**Fix:** The channel closes and reconnects. The client's background tasks and the probes are now supervised too. That at
once exposed an AttributeError in grpclib when etcd closes a new connection, which would have ended the leader monitor
silently.

**Test:** `test_client_reconnects_after_its_last_stream_id_and_a_failed_comparison_takes_a_revision`.

**Cost:** The open requests are retried, once in 2³⁰.
