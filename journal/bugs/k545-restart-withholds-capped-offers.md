# K545: an offline restart withheld capped offers, and terminals refused the agent

- **Found by** independent testers (models), with real agents, after a pause of an offer that only other stores serve.
- **Cause.** Three parts disagreed on what a new catalogue is. The synchronizer saved one that differed by value. The decider raised
  `recall_version`, and `recalls.backup` was rewritten, for one that differed by identity. So after a restart the version fell, and the newest
  copy was that of `recalls.backup`, in which every capped offer is paused for the sake of release 0.3.0.
- **Fix.** `Synchronizer.adopt_catalogue` is the only way to a new catalogue, also for the recall poller, and saves every new object.
  `recalls.backup` has the exact catalogue in a second zlib stream, which older releases ignore. That also covers a recall that arrives while commits fail.
- **Rejected.** Not raising the version for an equal catalogue: the poller's older catalogue would then overrule a newer one.
- **Tests.** The last two of tests/client/test_recalls.py.
- **Cost.** One durable commit for each catalogue that changes only other stores' offers. `recalls.backup` is about twice as large.
