# Five ways in which a damaged member stopped or replaced an intact one

**Found by:** independent testers (models) of the core; the last one by a developer (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A failing voter of a fenced pair copied the other's database and deleted its own. 11,035 acknowledged increments were lost | A wrong version of the entry at the snapshot's position showed only at the next write | That version must match the manifest, and the check of a stopped member writes an entry to its temporary copy | `test_damaged_version_of_the_last_entry_is_found_after_a_restart` |
| The same rejoin, from a database that had lost all its keys, repeated without end | Without a manifest, a database counted as one before its genesis, and skipped every check | It is checked too: it must be uncompacted, and hold every write in its WAL | `test_stopped_database_without_a_manifest_is_damaged_unless_it_never_had_one` |
| After SIGTERM on the leader, a follower with known damage overwrote the third replica | The transfer only preferred an intact voter | It requires one | `test_leadership_is_never_transferred_to_a_damaged_voter` |
| A pause of 3 s ended the service of a fenced pair | The damaged follower stopped, and its rejoin needed the third replica | It repairs itself with a snapshot, and a start of the pair copies the intact database | `test_damaged_leader_of_a_fenced_pair_does_not_outvote_its_intact_follower` |
| A damaged key name on the leader of a fenced pair stopped the intact follower | On a tie, the follower yielded | A differing fingerprint counts only if its member passes its checksums | The same |

**Cost:** A disagreement takes a second round of fingerprints, with a pass over each log. A shutdown beside only damaged followers hands nothing over.
