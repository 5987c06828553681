# Disk writes of a store and its terminals

**Target:** under 0.3 GB a day each, with 600 offers and caps. `python -m benchmarks.disk_writes` runs an agent with five terminals, 2.5 checkouts a second in all,
and every outcome reported. It counts dirtied pages on ext4, on a shared virtual machine. Each figure is one run of 320 to 600 s.

| GB a day | Agent | Four Python terminals | Node.js terminal |
|---|---|---|---|
| With only K550's first fix, 60 capped offers | 0.42 | 0.35-0.45 | 0.30 |
| 600 capped | 0.68 | 0.26-0.32 | 0.24 |
| 60 capped, in a launch | 0.54 | 0.88-0.92 | 0.63 |
| **Now, 60 capped** | 0.25 | 0.23-0.28 | 0.26 |
| **600 capped** | 0.28 | 0.20-0.24 | 0.26 |
| **60 capped, in a launch** (`--uploaders 599`) | 0.29 | **0.29-0.46** | **0.32** |

The launch misses the target for terminals. It brings a view every few seconds, and each costs a commit. A store's limit of 300 downloads a day ends that rate within an hour.

| Change | Bytes of rows, MB a day, in an hour on a manual clock |
|---|---|
| The leases' public columns are compressed. The secret one keeps its size | 19 to 4 with 60 caps, 192 to 40 with 600 |
| The recent totals are merged every 120 s, not with the learner | 40 to 10, and 5 more for the day's row |
| A learner is saved after 3 s per offer, up to 30 minutes. A restart then replays up to that many decisions | 43 to 14 |
| A terminal keeps its lists and payloads apart from the version, and writes only what has changed | Alone, in the launch: 0.9 GB to 0.27-0.37 |

**Not done.** Transposing the leases' bytes, so that SQLite skips unchanged pages: a row's checksum has 4 or 6 bytes, so half of the updates change the row's size and rewrite it.
Fewer commits: their interval of 10 s is what a crash may cost in quota and shared decisions. A terminal's floor is one synced page for each report.
