# Three ways to pass over the right log

**Found by:** reviews of the code by models, and an independent tester (a model) of the core.

**How it showed:** Only in the tests below. A damaged `identity` made a replica archive its log. A forced start read an
incomplete copy instead of `etcd.replaced`. A copy of another replica's disk started under that member's ID.

**Cause:** One file held the epoch, the two directories had a fixed order, and nothing recorded whose log a disk holds.

**Fix:** `identity.copy` repeats the file, and each repairs the other. A forced start reads the newer log first. The
identity names its replica, and another member's log counts in a cold start but does not start.

**Test:** `test_lost_identity_file_on_every_disk_loses_no_log`,
`test_forced_start_reads_the_replaced_log_if_its_copy_is_shorter`,
`test_copy_of_another_disk_never_starts_under_the_id_of_its_source`.

**Cost:** One more small file. A directory of an earlier release has the protection from its first start on.
