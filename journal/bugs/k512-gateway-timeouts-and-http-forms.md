# K512: lost holds after earlier timeouts, a 503 without `retry_after_s`, and refused chunked bodies

- **Found by** an independent tester (a model).
- **Cause.** A link's timeouts halved only after 10 s times their factor. The refusal of a stopping server had no delay. The ingress required `Content-Length`.
- **Fix.** Every 10 s, the factor falls to what the link has needed, with a margin. The refusal says 0.2 s. A chunked body is read up to the same limits, and beyond
  128 KiB only after authorization.
- **Test.** `tests/gateway/test_failover.py` and `test_draining.py`; `tests/coordinator/test_ingress.py`.
- **Cost.** With slow disks, a link that was idle for 10 s fails over once or twice before its timeouts fit again.
