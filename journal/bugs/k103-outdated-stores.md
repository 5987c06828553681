# The list of outdated stores was wrong in both directions (K103, N16)

- **Found by:** Two independent testers (models) of the operator's tools.
- **Symptom:** An offline store counted as having a recall. A store with the current offers was listed as outdated.
- **Cause:** A reply counted as received, also on a dead connection. The revision came from the previous tick, and rose
  for changes that the store's segment does not see.
- **Fix:** Ticks log the catalogue tag that a store has sent, and clear it when a reply carries another catalogue. A
  store is current if that tag is the one it would receive.
  A new epoch clears the tags: a tester of this fix found that a backup's tag hid a missed recall.
- **Test:** `tests/coordinator/test_held_downloads.py` and `tests/admin/test_store_reports.py`.
- **Cost:** A polling store counts as outdated until the poll after the one that brought the change.
