# etcd's versions

The supervisor writes etcd's WAL, and took two exits of etcd for disk damage, so a downgrade erased an intact log.

| Option | Why or why not |
|---|---|
| Refuse 3.5.1 to 3.5.19, which cannot be upgraded after replacements | Debian 13 ships 3.5.16, and it works until the upgrade |
| Only match etcd's error text | 3.6 silently demotes a single former learner, and the texts can change |
| **Record the version that last served, and check each step** | Chosen. The error texts still cover a directory without a record |

Only 3.4.16 and 3.4.23 could be installed here, so the other versions' rules are tested with a wrapper that reports them.

The NOSPACE alarm: defragmenting and clearing it would not help if the history itself fills the quota, because compaction needs a
snapshot, and the quota refuses that write. The quota is off, and the disk's free space is the limit.
