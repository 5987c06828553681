# A crash during the first start of a restored epoch blocks all replicas (open)

**Found by:** a developer (a model), in a load test that killed all five replicas after a restore.

**How it showed:** Every replica waits with "3 voters with a log are required, but only replica-2, replica-3 qualify".
It also follows a forced start, with three replicas too, and one crash is enough: a kill of one founder as it launched
etcd blocked three replicas and five. A kill of a replica that is no founder did not, nor did the first kill with three
replicas of 0.2.0 (one run each).

**Cause:** The founders are a bare majority (k13-repeated-forced-bootstrap.md), and their etcd processes create their
WALs independently. Only the restored replica has a bootstrap marker, which counts as a log until its WAL exists.
Once any WAL exists, `_is_bootstrap` is false. Another founder that crashed before it had a WAL then looks like a
voter that lost its disk, so a majority of logs never forms. This is "Too few disks have a log" in docs/replication.md.
It is not K28, since every replica is reachable. After `init`, every replica has a marker.

**Remedy:** The first commit needs every founder, so the epoch has none, and the restored replica keeps its genesis.
Stop all replicas, and repeat the restore or the forced start on the same host. Four runs with real processes (three
forced starts, and one restore on another host, with 2 or 3 increments each) kept the totals and the settings. In two of them the stores
were stopped, so no resend could hide a loss. A forced start on another founder refuses with "holds no log".

**Fix:** `status` names the remedy if every replica answers and no WAL has an entry above term 1. The rule is unchanged. Two designs were considered and not built:

- Start the genesis again while no WAL has an entry of an elected leader. The marker would have to outlive the WAL's
  creation, and the founders would delete WALs that can hold votes.
- Store a marker on every founder before any starts. That needs a new control message, and an old copy of that disk
  would bring the marker back.

Both change the rule that keeps an epoch from beginning twice. `models/forced_start.pml` creates the WALs and the first
commit in one step, so `make model-check` covers neither.

**Test:** `test_replicas_name_the_remedy_after_a_crash_during_the_first_start_of_a_forced_genesis`, and
`test_forced_start_keeps_the_genesis_after_a_crash_during_its_first_start` for the remedy.

**Cost:** The outage lasts until the operator repeats the command.
