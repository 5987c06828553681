# K548: `recalls.backup` and replayed events were not synced

- **Found by** an independent tester (a model), with power cuts on a loop image.
- **Cause.** `recalls.backup` was synced only after a failed commit. A start counted the 30 s to its first sync from then, although it had loaded older unsynced events.
- **Fix.** The file and its directory are synced after each write. A start syncs the log that it loads, and its first commit is durable if it has replayed events.
- **Test.** tests/faults/test_power_cuts.py.
- **Cost.** Two syncs for each new catalogue, and up to three at a start after a crash.
