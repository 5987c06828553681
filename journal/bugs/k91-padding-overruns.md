# K91 (open): a step that overruns its padding shows its duration

- **Found by** the project's privacy review (a model).
- **Symptom.** On a slow disk, late outcomes lengthen a commit, which moves the next request by a multiple of the padding.
- **Cause.** A commit writes one row per block with a new outcome, and a restart replays those outcomes.
- **Test.** `test_running_time.py`, as an expected failure.

Two prototypes ran in that test's scenario, at 15 ms per row. The table has the gap between two requests, without and with late outcomes.

| Attempt | Outcomes in 3 blocks | In 80 blocks |
|---|---|---|
| None | 0.08 and 0.12 s | 0.08 and 1.31 s |
| Filler rows, up to 32 per commit | 0.48 s, equal | 0.49 and 1.31 s |
| A padding of 0.9 s instead of 0.02 s | 0.9 s, equal | 0.9 and 1.8 s |

Both would pass the test, and only move the threshold. Neither was kept. [Timing channels](../design/timing-channels.md) has earlier attempts.

**Why no fix is complete.** An upload must follow the sync of its seal, and outcomes must reach the same disk within a second.
Their number has no bound: one import has up to 2,000,000. So on a slow enough disk they delay the sync beyond any public deadline,
and the coordinator sees the missed deadline. To prevent that, a store must write at a fixed rate whatever the outcomes. That either
refuses or delays the outcomes above that rate, which breaks their durability, or writes the largest import every second.
A restart must read what was written, so the same holds for its duration.

A terminal's reports on a shared link are the same case. Only a constant rate of padded reports hides them from checkouts. A rate that
suits a slow link would take hours for a backlog, which would then [miss its seal](n-seal-before-terminals-report.md).
