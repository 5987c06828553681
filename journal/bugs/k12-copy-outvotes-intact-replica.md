# K12: a damaged replica and its copy outvoted the intact one

**Found by:** an independent tester (a model) of the core.

**How it showed:** A leader that had skipped writes admitted the fenced replica, and the intact follower was wiped.

**Cause:** An unverified leader could be copied.

**Fix:** A copy needs the agreement of a majority of the present voters. That alone would block the fenced pair for
ever, so on a tie each compares its database history with the writes in its own WAL. "The higher revision wins" was
rejected: a lowered `consistent_index` repeats writes. If both pass and have the same positions, the follower is
replaced. Otherwise both wait and say why.

**Test:** `test_voter_of_a_fenced_pair_that_skips_writes_is_not_confirmed_by_its_own_copy`,
`WEAK_SOURCE_SKIPS_COMPARISON`.

**Cost:** One barrier and one round of fingerprints for each copy.
