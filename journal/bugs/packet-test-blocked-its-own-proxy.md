# The test of lost large packets stalled every heartbeat

**Found by** repeating the suite on a busy machine: `test_healthy_majority_replaces_a_leader_whose_large_packets_are_lost` timed out twice.

**Cause.** For each large chunk, the test's proxy asked psutil which process owns the connection. That parses the machine's whole socket table (0.11 s for 16,000 sockets),
in the event loop that relays all five replicas' heartbeats. So each healthy leader lost its quorum at its first large append.

**Fix.** The proxy looks a connection up once, in a thread, with `ss`, which filters in the kernel. The scenario, the limits and the assertions are unchanged.

| Beside 40 busy loops on 32 cores and about 17,000 sockets | Passed within 100 s |
|---|---|
| Before | 1 of 6 |
| After | 6 of 6, in 19 to 23 s |

**What failed.** psutil in a thread still timed out beside 76,000 sockets. So did `ss`, beside that many and a run of 12,000 stores.
One of those logs shows a defect of the product, which [N101](n101-leader-without-large-packets.md) records.
