# N101: a leader whose path lost large packets stopped the cluster

- **Found by** an independent tester (a model), with a path MTU of 1,400 bytes on the leader's link.
- **How it showed.** Four running replicas of five acknowledged nothing for the fault's 150 s, and three replicas for 32 to 90 s.
- **Cause.** Raft's heartbeats and both probes of the failure detector fit in a small packet, so the leader stayed and committed nothing. After 20 s
  each healthy follower restarted its own member for lack of progress, and the cold start needed the leader's longer log.
- **Fix.** While a follower sees no progress, its probe of the leader's core carries 10 kB each way, and two failures start an election. The leader's own
  report no longer ends the count of leaderless peers.
- **What failed.** With the usual five failures, the gap was 18 to 19 s, just before the followers' restart at 20 s. It is now 13 s.
- **Test.** `tests/replication/test_packet_size.py`, which timed out before.
- **Cost.** None while the log progresses. A leader of 0.4.0 does not return the padding, so only the path towards it is tested.
- **Open.** At a load average above 100, the replaced leader started an election 4 s after its successor's, and large appends then failed until the run ended. Probably it led again, and small quorum reads hid the stall.
  To try: pad the `GetReport` of `_start_campaign` while nothing progresses. That passed 6 runs, but so did the code without it, so it was not adopted. No test shows the defect reliably.
