# K26: one start with a fast clock moved logged time (partly open)

**Found by:** an independent tester (a model) of the core.

**How it showed:** After one start at +60 days, an offer that ends in 30 days stayed inactive.

**Cause:** At its start a single replica has only its wall clock, and logged time never decreases.

**Fix:** The replica refuses to start more than `max_downtime_days` (7) after its last logged time, and logs nothing.
The first start of an epoch was exempt at first, because a backup can have any age. An independent tester (a model) of the operator's
tools then moved logged time by 400 days after a restore, and the exemption was deleted. The restore's own time is no reference, since it
comes from the same host's clock. Smaller errors remain: after a reboot, an outage and
a clock that is ahead give the replica the same inputs. Rejected: a cap on the jump, which serves ended offers after a
real outage, and the boot ID and uptime, which cover no reboot and keep a corrected slow clock from catching up.

**Test:** `test_one_start_of_a_single_replica_with_its_clock_ahead_does_not_move_logged_time`,
`test_first_start_of_an_epoch_refuses_a_clock_that_is_ahead`, and
`test_clock_error_below_max_downtime_days_does_not_move_logged_time` (expected to fail). The tester's script waits for
the replica with the wrong clock to serve, so it now ends in its set-up.

**Cost:** After a real outage of over 7 days, or at a first start that long after `init` or the restored backup, the operator must set one key.
