# Twelve stores missed a change for 60 s behind paused ingress workers

**Found by:** an independent tester (a model), in one of five runs. The logs were lost.

**Result:** No recall was late in any attempt. The symptom appears when the change is a resumption and the stores' disk is full.

| `python -m experiments.paused_workers`, 12 real stores and three replicas | The slowest store |
|---|---|
| 16 recalls, with the leader's or a follower's workers paused, half of them on an overloaded CPU | 20.6 s, when the core replaces the workers |
| `--full-disk`: a recall | Under 0.1 s; by then the stores had left the paused replica |
| `--full-disk`: a resumption | None of the 12 within 60 s, also with the code of that day |
| The replicas' disks are full too | The change is refused |

The tester's script alternated pauses and resumptions under one label, its last step with paused workers was a resumption, and that machine's disk was full
within minutes of the run. A store with a full disk obeys recalls, but serves only a view that it has saved, as docs/client.md states. That also explains why
all 12 missed it, although at most two thirds used that replica, and why their views' ages were right. Without the logs, it remains the likely cause only.
