# K50: a hung replica delayed a command by 60 s

Found by an independent tester (a model) of the operator's tools. With one replica's core paused, a recall took 60 s,
and so did giving up without a quorum.

**Cause.** The workers still accepted the connection, every attempt could wait 60 s, and the deadline was checked only
after a pass over all replicas.

**Fix.** A waiting request probes `/healthz` every second, and fails over once a probe fails or takes 3 s. A shorter
timeout for all requests would have broken large imports and backups. A large body extends the probe's timeout, because
applying it blocks the core.

**Test.** `tests/admin/test_hung_replica.py`.

**Cost.** One thread per request, and one probe per second of waiting.
