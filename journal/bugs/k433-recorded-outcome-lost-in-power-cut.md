# K433: a caller could not tell when an outcome survives a power cut

- **Found by** a review of the docs (a model): `RECORDED` precedes the disk by 0.25 s, and the sync by up to 30 s.
- **Fix.** `StoreClient.sync_to_disk()` waits for the journal's next write and syncs it in the caller's thread, as an export does. The schedule of the background thread does not change.
  A terminal with `state_path` already keeps each report until the agent has synced it.
- **Tests.** `test_sync_to_disk_raises_until_the_events_are_written`, and tests/faults/test_power_cuts.py.
