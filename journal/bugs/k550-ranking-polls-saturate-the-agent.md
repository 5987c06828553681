# K550: polls of the ranking saturated the agent, and terminals wrote gigabytes

- **Found by** an independent tester (a model): with 10,000 offers and 16 terminals, 99% of decisions were offline.
- **Cause.** Each poll sorted, scored and encoded every offer. The Python terminal saved all of it whenever the order changed, and the Node.js one every second.
- **Fix.** `RankingCache` builds it once for each view and revision, and for a new order after 3 ms per offer. A terminal that states its tag gets no lists.
  A new order is saved after 0.5 s per offer, at least 60 s. Payloads are saved only when they change. The Node.js terminal appends its changes.
  A delivered outcome that is no redemption waits for the next commit of the Python terminal, or for a restart of the agent.
- **Rejected.** SQLite's WAL for the terminal: a quarter of the bytes per commit, but a second file that a user's copy or deletion of `state_path` would miss.
- **Result.** No decision was offline, and the agent used 8% of a core. See design/store-disk-writes.md for the writes.
- **Tests.** tests/client/test_ranking_cache.py.
- **Cost.** An offline terminal's order is up to 30 s older at 10,000 offers, and after its restart up to 5 minutes at 600. A power cut of both machines can lose 30 s of outcomes that are no redemptions.
