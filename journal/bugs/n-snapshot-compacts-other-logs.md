# One flipped bit made the leader's snapshot destroy the other logs

**Found by:** a developer (a model), in the code.

**How it showed:** After a flip in `mod_revision` of the leader's `1/manifest`, its next snapshot left both followers without a
readable snapshot.

**Cause:** The new manifest was conditional on that revision, which has no checksum. The condition held only on the leader, which
then compacted the history of every member.

**Fix:** A conditional write compares the previous value, whose checksum has passed. Chunks are read at the current revision.

**Test:** `test_damaged_revision_of_the_leaders_manifest_does_not_compact_the_other_logs`.

**Cost:** None.
