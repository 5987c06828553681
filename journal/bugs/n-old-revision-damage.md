# Damage in a superseded revision failed every copy

**Found by:** an independent tester (a model) of the core.

**How it showed:** A bit flipped in an old revision on the leader. A fenced follower copied the log 15 times and never served.
After a restart nothing served, or the leader and its copy outvoted the intact replica.

**Cause:** etcd builds its index from every retained revision when it opens a database. The leader's checks read only
entries and current revisions, and a failed copy was repeated from the same source.

**Fix:** The checks replay every revision. Some damage shows only when a database is opened, such as that of its compacted
revision, so a member whose copy has failed also asks the leader to hand over. It asks after 1, 2, 4, ... failures, because the
fault may be its own. Verifying before the promotion is impossible: a learner answers no watch.

**Test:** `test_flipped_bit_in_the_metadata_of_any_revision_is_found`, `test_failed_copy_is_repeated_from_another_source`, and the
fault `flip_bit_on_running_leader`.

**Cost:** A change of leader after a failed copy.
