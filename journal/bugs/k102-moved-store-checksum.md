# K102: A moved store's view lacked its increments

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** After `stores import` moved a store, its view's checksum had no rows.
- **Cause:** Totals stay in the segment that merged them, and a view had only the current segment's checksum.
- **Fix:** An account records the segments that it left after its first grant, and its view adds their checksums. Totals
  cannot move, because the state has no sums by store. Moves under 0.2.0 left no record.
- **Test:** `tests/coordinator/test_uploads.py`.
