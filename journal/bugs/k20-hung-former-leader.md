# K20: a former leader with a hung disk blocked admissions

**Found by:** an independent tester (a model) of the core.

**How it showed:** Four restarted replicas asked it for admission for ever.

**Cause:** etcd's status keeps its last leader while its Raft loop is blocked, and an available member had no stall
timeout.

**Fix:** The claimed leader with the highest term is asked. An available member must apply entries or answer a quorum
read, or it is stopped.

**Test:** `test_four_replicas_restart_while_the_disk_of_the_former_leader_hangs`,
`test_leader_of_the_latest_term_admits_the_member`.

**Cost:** Up to about 30 s of waiting. An idle member makes one quorum read every 2 s.
