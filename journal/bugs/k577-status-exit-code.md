# K577: `status` exited with 0 for a replica that was down, and for an expired gateway

- **Found by** an independent tester (a model). The documented restart loop would have stopped a second replica.
- **Cause.** It checked only the URLs in its file, and never a gateway's expiry.
- **Fix.** It compares the replicas that it reaches with their `replica_count`, and the expiry with its clock.
- **Test.** `tests/admin/test_health.py`.
- **Cost.** With only a load balancer's URL, `status` exits with 3.
