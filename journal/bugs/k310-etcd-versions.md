# K310: versions of etcd that had never run were accepted

**Found by** an independent reviewer (a model), from etcd's source and changelogs.

**Problem.** The rules accepted 3.4.16 to 3.7, but only 3.4.23 had ever run. The supervisor writes etcd's write-ahead log, and two of its
checks rest on behaviour that 3.6 and 3.7 change: `wait_for_members` proves a replay, and `list_local_keys` reads the database, not the index.

| Option | Result |
|---|---|
| Exclude only 3.6.0 to 3.6.3, and the step from 3.6.10 | Passes the reproduction, but leaves both checks void on the accepted versions |
| Adapt both checks to 3.6 and 3.7 from their source | No build of either was available, so code that guards durability would ship without a single run |
| Accept 3.4 only | Refuses the etcd of Debian 13 |
| **Accept the two lines that ran** | Chosen |

An earlier entry said that no 3.5 could be had. That was wrong: Debian 13 has 3.5.16, and unstable 3.5.30. Both run on Debian 12 after
`dpkg-deb -x`. `tests/replication` passed on 3.4.16, 3.5.16 and 3.5.30, the data of 3.4.23 opened on 3.5.30, and a run with 28 faults and restores had no violation on 3.5.16.
To admit another version, put it first on `PATH`, and run `tests/replication`, `tests/compatibility` (whose etcd data is from 3.4.23) and `python -m tests.faults`.

**Cost.** A cluster on 3.6 or 3.7 must go through a backup and a restore, because etcd cannot open a later version's data.

**Test.** `tests/replication/test_versions.py`.
