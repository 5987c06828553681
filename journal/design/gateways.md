# Gateways, and holds in the ingress

In the product: holds, heartbeats and notices in the ingress workers. A prototype (`experiments/gateways/`): the same ingress on another
machine. [view-sections.md](view-sections.md) has the wire format.

## Problem

The core of 0.3.0 kept every held download, and answered each 20 s heartbeat and each recall store by store. With 120,000 stores, idle holds
took a quarter of each core's thread, and a recall took 11 to 13 s and stalled uploads for 3 to 5 s. TLS could run only on the replicas' machines.
An idle store paid 3.0 MB a day, 2.7 MB of it for heartbeats.

## Design

A gateway is `server/ingress.py` with another `CoreLink`. It terminates TLS, parses, limits, holds and batches. It never decides.

| Request | Who answers | The core's work |
|---|---|---|
| Reserve, upload, resend, plain download | The core, after the request's command or a quorum read | One request |
| Start of a hold | The core authenticates it, records the contact and returns a *ticket*. It keeps nothing | One request |
| Heartbeat | The worker, after a *report* | One quorum read for all workers, twice a second |
| Recall | The worker writes one *notice* per group to all its members | One notice per group |
| End of a hold by timeout, model or another change | The core, like a new request | One request, paced |

A **ticket** has the state's revision, the store's *group* (segment, holdout, catalogue tag and formats; opaque to the worker) and the hold's
duration. Each worker has one **query** open, with its groups. The core delays it until the revision changes or 0.5 s have passed, makes a
quorum read, and sends a **report**: for each group its model's tag or its notice, and the stores whose settings have changed since the query's
revision. The worker sends those holds to the core again, so a revoked token or a move ends its hold before any notice can reach it.

**What a gateway caches, and why it cannot be stale.** Tickets, and nothing else. It sends a store only bytes that a core produced after a quorum
read, and a heartbeat only after a report. A gateway that is cut off or has lost its credential gets no report, so it sends nothing and its stores
time out, or it refuses them. One that was paused delivers old replies late, like a slow link. Its loss loses only connections.

**The view's age.** `held_s` must end before the quorum read began. The worker counts it up to when it forwards the request, or for a notice up to
its query plus the wait that the core reports. Every error makes it shorter. Heartbeats and notices do not renew a view's age.

**The ledger** is personal, so a notice has none, and is never a view. It only withholds offers, which is safe under P2 whatever it lacks.
**Contacts** and confirmations of the catalogue are recorded when the core sees a hold, and travel in its tick as before.

**Batching and backpressure.** One frame holds an event loop iteration's requests, and the core puts them in its next round. At most 500 holds per
replica wait for the core; the rest wait in the worker, where no store's timeout is running. Uploads bypass that queue. A store that continues an
incomplete view uses a hold with a timeout of 0, so that it can be queued too. Notices leave at 250 per 10 ms and worker. Beyond the queue's limit,
the kernel drops connection attempts.

**Heartbeats** are single bytes of a chunked response, every 24 s. With their acknowledgements they take 132 bytes instead of 680.

| Heartbeat | MB a day | Why not |
|---|---|---|
| A request and its reply every 20 s | 2.9 | It remains the fallback behind a proxy that buffers |
| TCP keep-alive every 24 s (computed) | 0.37 | The kernel answers for a hung replica, and a proxy for a dead one |
| **A byte after a quorum read** | 0.48 | |

**Failover.** A gateway's worker uses one core at a time, and pings it every 0.1 s. After a 503 or 0.6 s of silence it sends all open requests to the
next; each is idempotent. Tickets are functions of the replicated state, so **holds survive the loss of a replica**, and it causes no storm. After 4 s
without a core, the gateway refuses everything.

**The credential** is a token, sent first on a TLS link that verifies the replica. The link decodes only stores' requests and queries, so a gateway cannot
make an operator's change. Its certificate is for a server only. It sees the tokens of its stores, so after a break-in those must be rotated too.

**Draining** (not built). On SIGTERM a worker closes its listener, fails `/readyz`, and ends its holds with 503 at the rate at which the others take
handshakes, about 1,000 a second. **Addresses** (not built) become a fourth small section, signed by nothing but TLS: a store saves the list with its view,
adds it in front of the URLs in `store.toml`, and never drops those, so a wrong list cannot strand it.

## Roofline

| Per store | Floor | Basis |
|---|---|---|
| An exchange | 220 µs, of which 154 are the handshake's cryptography | Measured on 0.3.0's host. 40,000 in a second need 9 cores at the floor, and about 20 at granian's 430 µs |
| A recall | About 30 µs and 330 bytes on the wire | One encrypted write, estimated from nginx's 56 µs for a connection and two plain requests. 120,000 in 1.5 s need 3 cores and 0.2 Gbit/s |
| A heartbeat | The same write, 5,000 a second for 120,000 stores | 0.15 cores |
| The core, per recall | 0 | It depends only on the groups. Each store then starts a hold again, which is paced |

## Measured

Servers and generator shared four cores of a host with a load average of 20 to 75, so wall times are pessimistic.

`benchmarks.propagation --stores 8000 --offers 600 --replicas 1 --cores 2`, three alternating runs each. Holds in the ingress and the patches were measured only together.

| | 0.3.0 | Now |
|---|---|---|
| A recall, p99 | 1.16, 1.92, 1.36 s | 0.64, 0.74, 0.53 s |
| A new model, p99 | 10.3 s, 10.3 s, not finished | 1.0, 2.2, 2.2 s |
| A recall's body | The catalogue | 164 bytes |
| Longest time without an acknowledged upload | Not measured | 0.50, 0.20, 0.43 s |
| An idle store's day | 3.1 MB | 0.84 MB |

`experiments.gateways.benchmark --stores 24000 --storm-rate 300`, with 2,000 offers and three replicas, one run each:

| | No gateway | Three gateways |
|---|---|---|
| Three recalls, p99 | 0.96 to 1.13 s | 1.08 to 1.28 s |
| Their longest time without an upload | 0.43 to 0.81 s | 0.45 to 0.47 s |
| The storm, p99 | 0.18 s | 0.13 s |
| The leader is killed | 8,041 stores reconnect, p99 5.7 s | None reconnects |
| A gateway is killed | | 8,406 reconnect, p99 5.4 s |

`experiments.gateways.faults` had no violation in 38 faults and 1,877 increments, with killed and revoked gateways.
One earlier benchmark run failed with 1,644 increments merged of 1,961 expected. The disk was full at that time, and the expected number included
stores that had not finished, which the benchmark now reports separately. That explanation is unproven, so check the totals again when gateways land.

## What failed

- **Pacing notices by granian's write callback.** The aim was to keep uploads from waiting behind notices on a saturated host. The callback of a write that
  needs no wait did not arrive, so every batch ran into its 0.2 s timeout, and the p99 at 3,000 stores became 2.3 s. The fixed rate stays.
- **Ending a streamed response** needs both `close()` and dropping granian's writer. Only a test with a real heartbeat showed that.
- **A log of changed tokens** in the replicated state was written and deleted: `changed_store_ids` already has them.
- **An HTTPS server on the event loop,** for a configurable handshake timeout: [n-slow-link.md](../bugs/n-slow-link.md).

## Next steps

1. **Move the prototype into the product.** `link.py` becomes `server/remote_core_link.py`, the listener in `replica.py` goes into `server/core.py`, and
   `gateway.py` becomes `fedbandit gateway GATEWAY.toml`, with `core.py`'s supervision of workers. Give the link a configured port, and `Channel` a limit on
   a frame's size. Send the worker's `Heartbeat` over the link, so that refusals are counted.
2. **Put the tokens' hashes in the state,** with `gateways add|remove|list`, and in `Settings`, so that a restore keeps a revocation. The prototype reads a file.
3. **Validate at the core what a gateway has parsed.** `StoreRequest` and `HoldQuery.groups` are only type-checked there, and a bad group raises in a round's
   callback. Forwarding the raw body costs the core its parsing; constraints on the fields of `Reserve` and `Merge` in the link's decoder may be enough.
4. **Let the core grant each link a window.** The prototype divides the queue's limit by a configured number of workers, and does not see the core's load.
5. **Keep the core out of the wave after a recall.** A worker can issue the next ticket itself from the one that the notice ended, if no report has named the store
   since, and send the confirmations in a batch. Today a second recall waits for that wave: about 3 s with 120,000 stores (computed).
6. **Send a model once per link,** by tag, and let the worker splice it in. It is now copied through the core for each reply.
7. **Draining and addresses,** as above. A store also returns to its first choice only after eight replies, which is now about 80 minutes.
8. **Add `--gateways`** to `benchmarks.storm`, `benchmarks.propagation`, `tests.faults` and the demo, from `deployment.py` and `faults.py`. Add a partition between
   a gateway and the cores, and a checker of offer states. Then measure 120,000 holds with the storm, and goodput by gateway on separate machines.
