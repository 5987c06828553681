# T22: no fault limited bandwidth

**Found by** an independent tester (a model), reading the fault tests.

**Fix.** `limit_bandwidth` cuts every store's link, recalls an offer within a large change, and restores the links for 20 s with each replica and gateway sending at 32 to 256 kbit/s.
The kernel shapes the traffic, so TCP's retransmissions are real. Runs of 120 s or more draw it.

**What failed.** With the change made under the limit, the operator's own command shared the rate with the stores, and a round took 5 minutes.

**Result.** Six rounds had no violation. At 32 kbit/s for six stores together, no increment was acknowledged until the limit ended, and recovery then took at most 3.4 s.

**Not covered.** Links between replicas keep their rate, because a replica behind 1 Mbit/s does not rejoin (n104).

**Test.** `test_promises_hold_with_limited_bandwidth`.
