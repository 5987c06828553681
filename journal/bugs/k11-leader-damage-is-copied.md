# K11: the leader's flipped bit replaced both intact logs

**Found by:** an independent tester (a model) of the core.

**How it showed:** Each fenced follower deleted its log and copied the damaged database. After a restart, nothing could
be read.

**Cause:** Nobody reread stored entries, and a joining member deleted its log first.

**Fix:** The source rereads its snapshot and entries and compares its fingerprint before a copy. That includes the next
leader when a lagging member resumes, and the stopped source of a rejoin. The old log stays in `etcd.replaced` until the
copy passes. Every member also scrubs once a minute, because etcd can send a database to a running follower without an
admission. Such a transfer between two scrubs is still unchecked; it reaches only a follower that lags.

**Test:** `test_damaged_leader_is_replaced_instead_of_copied`, `test_replaced_log_is_kept_until_its_copy_is_verified`,
`test_scrub_replaces_a_running_member_with_a_damaged_entry`, `models/verification.pml`.

**Cost:** Disk for a second log during a copy. Scrubs take at most 2% of the time. With a damaged leader, all served
16.5 s after the fenced replica's return (one run); the two voters do not serve during part of that time.
