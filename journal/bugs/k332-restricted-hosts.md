# K332: a minimal or locked-down container stopped commands and replicas

**Found by** an independent tester (a model), who showed two cases and said that there were more. A search of the source for
system calls, external programs and files of the host found these:

| Dependency on the host | Effect | Fix |
|---|---|---|
| `setpriority`, `sched_setaffinity`, `sched_setscheduler`, `setrlimit` | With systemd's `SystemCallFilter=~@resources`, no ingress worker or estimator started | `host_tuning.ignore_refusal` |
| `SO_ATTACH_FILTER` | A worker failed at its first overload | The same |
| The hard limit on open files, taken as the limit in force | After a refused `setrlimit`, holds could use up the descriptors | `raise_file_limit` returns the limit in force |
| The program `timeout` | No replica on etcd started | `subprocess`, with a process group |
| The system's time zone database | `--time-zone` refused every name | The package `tzdata` |
| A writable cache for numba | `--help` crashed | Kernels compile without a cache there |
| protobuf 5.26 | `init` could not import aetcd | The lower bound is 5.27.2 |

**Tests.** `tests/test_restricted_host.py` runs three replicas under a seccomp filter, with a read-only installation and `/dev/shm`, no home directory, no time zones and only etcd on `PATH`.
All three tests failed before. `make test-lowest-versions` runs it, and the operator's commands, on every declared lower bound.

`strace --inject` was the first idea for the refusals, but it cannot select one socket option or only the writing form of `prlimit64`.
The demo still needs `/proc`, from which it sizes the fleet.
