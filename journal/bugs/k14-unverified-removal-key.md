# K14: a damaged removal key made a replica diverge

**Found by:** an independent tester (a model) of the core.

**How it showed:** The fence's compare-and-swap failed on one replica only, so its positions and totals differed from
then on.

**Cause:** The fingerprint covered three keys, and a failed comparison took no revision.

**Fix:** The fingerprint covers every key of the log, and is compared in each scrub. A failed comparison now takes a
revision too, so damage between two scrubs cannot shift positions.

**Test:** `test_damaged_removal_key_is_found_before_the_member_serves`, and the failed comparison in `test_liveness.py`.

**Cost:** Control protocol 3: supervisors of the two releases refuse each other instead of comparing different
fingerprints.
