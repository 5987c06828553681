# K25: a stopped ingress worker was never replaced

**Found by:** an independent tester (a model).

**How it showed:** 9 of 20 connections still failed after 125 s.

**Cause:** The core waited only for the channel to close.

**Fix:** Workers send a heartbeat each second from their event loop, and are killed after 20 missed ones.

**Test:** `test_stopped_ingress_workers_are_replaced`.

**Cost:** One message a second. The worker's connections fail for up to 20 s.
