# N902 (open): a frozen aggregator core stalls masked uploads

- **Found by** an independent tester (a model). It is the rest of K515.
- **How it shows.** With only the main process of one replica of three stopped, each return to that replica stalls the merges for 51 s, or 264 s after a slow reply.
- **Cause.** The worker finishes the handshake and waits for its core to authorize the body. The sender grants the body's whole allowance, up to 16 timeouts, without progress.
- **Why it is open.** A shorter allowance ends batches that a proxy buffers for a slow link. A timeout for the authorization in the worker would also refuse large requests to a busy core, and needs measurements under overload.
- **Test.** `tests/aggregator/test_frozen_core.py`, a strict xfail.
