# K23: the stall timeout aborted a transfer

**Found by:** an independent tester (a model) of the core.

**How it showed:** A transfer of 85 s was restarted three times.

**Cause:** Only availability reset the timer.

**Fix:** Growth of the file that etcd receives resets it too.

**Test:** `test_received_bytes_count_as_progress`.

**Cost:** None.
