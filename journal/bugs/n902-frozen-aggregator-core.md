# N902: a frozen aggregator core stalled masked uploads

- **Found by** an independent tester (a model). It is the rest of K515.
- **How it showed.** With only the main process of one replica of three stopped, each return to that replica stalled the merges for 51 s, or 264 s after a slow reply.
- **Cause.** The worker finishes the handshake and waits for its core to authorize the body. The sender grants the body's whole allowance, up to 16 timeouts, without progress.
- **Fix.** Before a body of over 24 kB, the driver sends a small request that only the core can answer, on the same connection. A frozen core then costs one ordinary timeout.
- **Rejected.** A shorter allowance ends batches that a proxy buffers for a slow link. So would probes beside the batch, which wait in the same queue.
- **Test.** `test_driver_sends_no_large_batch_to_a_frozen_core`.
- **Cost.** One round trip and one quorum read for each large batch.
- **Still open.** A core that freezes during a batch costs one long wait. `test_large_batch_to_a_frozen_core_ends_within_four_timeouts` is its strict xfail.
