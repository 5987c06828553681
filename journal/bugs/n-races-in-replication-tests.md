# Races that could fail the replication and fault tests under load

**Found by:** a developer (a model), by reading the tests. None was seen to fail a run.

| Race | Fix |
|---|---|
| A commit in progress rewrote the page that a test had just damaged | `damage_database` waits for the commit and repeats the damage |
| Other tests' fsyncs made a leader transfer the leadership, so the damaged member was not the source | `has_stable_leader` turns that transfer off, only in tests that depend on who leads |
| Delayed disks recovered one by one, before the test had read the term | The term is read while all are delayed |
| A learner was promoted before the test's poll paused its supervisor | The etcd wrapper pauses it |
| A lagging member's log was read before it had the last membership change | A write through that member comes first |
| `cmdline()` raised for a zombie of an earlier test | Only the replica's children are listed |
| A storm counted its held stores after a late wake-up had released them | They are also counted before the sleep |
| A restarted store read its history during a request, and so made no decision | It reads before the client opens |

**Cost:** None: only tests changed.
