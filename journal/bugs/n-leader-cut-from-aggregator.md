# A leader that could not reach the aggregator stopped all masked uploads

**Found by:** an independent tester (a model) of the core.

**How it showed:** No masked upload was acknowledged for 130 s, although both followers could reach the aggregator.

**Cause:** Only the leader drove batches, and it retried for ever.

**Fix:** A follower that sees one batch wait for 15 s drives batches itself for 30 s. Every step was already safe to repeat on any
replica. A transfer of the leadership was rejected: while the aggregator is down, it would keep restarting the estimator.
A leader whose `replica.toml` lacks the aggregator closes no batch, and is covered by [a later fix](n-leader-without-progress.md), which also shortens these waits.

**Test:** `tests/aggregator/test_takeover.py`.

**Cost:** In that state, masked uploads wait for 15 s in every 45. After an outage of the aggregator, a batch can be requested and logged
by every replica for 30 s.
