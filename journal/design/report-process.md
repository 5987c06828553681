# Reports leave the core (K336)

## Problem

Reports ran on the core's one thread. `offers rank` stalled uploads for 3.3 s at 2,000 offers and 256 segments, and hung
each replica in turn at 10,000.

## Design

A second process applies the same log with the same state machine. The core gives it a snapshot, then the entries that
it has applied. A report passes its quorum read and token check in the core, and then travels through the same ordered
channel, behind those entries. So the process is never behind the core, and needs no quorum read, credential or disk.
Each job names the core's position, and the process exits if its own differs.

- A handler is written once, against `ReportContext`, and runs in either process. A small chain starts nothing.
- In a storm, entries wait in the core until a report asks for them. Beyond 32 MB, a new snapshot replaces them.
- If the process dies, open reports get 503 and it restarts. If it does not answer in 5 s, the core answers
  `/admin/v2/status` itself, because commands read that.

| Rejected, without a run | Why |
|---|---|
| Following etcd directly | It needs its own quorum read and a second implementation for the single replica's SQLite log |
| `fork` for each report | No second apply, but the core has threads and uvloop, and reference counts would copy most pages |
| Sending each report's input | `status` and `stores` read every account, so capturing the input is the stall |

## Measurements

`python -m benchmarks.rotation --stores 120000 --offers 2000 --segments 256 --weeks 1 --week-duration 30`, with and
without `--reports-on-core`, alternately. Three replicas with one ingress worker each and the generator shared three cores
of a busy host. The figures are the longest gap without an acknowledged request, in seconds.

| | On the core | Process alone (one run) | Process and gzip |
|---|---|---|---|
| Ranking of all segments, 512,000 rows | 5.7, 11.2, 1.1 | 0.98 | 0.21, 0.21, 0.26 |
| List of stores | 0.60, 0.71, 0.44 | 0.43 | 0.03, 0.17, 0.05 |
| Dashboard | 0.08, 0.15, 0.08 | 0.13 | 0.04, 0.04, 0.03 |
| Backup, which stays on the core | 0.23, 0.15, 0.06 | 0.13 | 0.10, 0.14, 0.17 |

**Wrong guess:** that moving the computation was enough. The body still passes through the core and a worker, and the
gap fell only when the body shrank. The reports are no faster: that ranking takes 8 to 13 s, and the page 1.3 to 1.7 s.

**Cost:** a second copy of the state, about 250 MiB beside a core of 400 MiB in a three-year rotation, and a second
apply of the log. Its effect on a storm's goodput was not measured.

## Next

[columnar-core.md](columnar-core.md) has since removed the stalls of large bodies, backups and snapshots.

1. Keep the counts of `status` up to date incrementally. It takes 0.7 to 1.3 s at 120,000 stores, and commands read it.
2. Cache sums of final days. A year of 256 segments takes 17 s for all of them, 3 s for one, and 0.7 s chain-wide.
