# Baseline

The tag `baseline` is commit a9bd5d332aa547c80f38cd1edc6b5728584daa04. Later versions are measured against it.

It is the first commit on which the whole end-to-end job was checked: `make demo` and `make test` on a fresh clone (three
replicas, no violation, 0.69 times the regret of `local-only`; 765 tests), and `fedbandit demo` from a wheel without etcd
and from a git URL with it. `make lint` has two findings there.

The 12,000-process run was on 34be496, an ancestor: 29,989 decisions/s for 900 s in 37.9 GiB, on Python 3.12.

The ingress was optimized in parallel with the demo, so the baseline already contains most of that work. The storm
figures before it are in the journal entries on the storm.
