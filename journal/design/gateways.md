# Gateways, and holds in the ingress

Holds, heartbeats and notices live in the ingress workers, and `fedbandit gateway` runs those on another machine.
[view-sections.md](view-sections.md) and [the protocol](../../docs/protocol.md#gateways) have the wire format.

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
| The next hold after a notice | The worker *renews* the ticket | One request per group, and a batch of confirmations |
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

**Renewals.** A notice makes every store of a segment hold again. The worker remembers whom it sent a notice, until a report names the store. It puts
the next hold into the group that the core issued to another store with the same audience and the same `known`, and confirms up to 2,000 of those
with each query. The core states `known` in its own encoding, so a gateway that lacks a new field renews nothing. A renewed hold has followed no
quorum read, so it takes a notice only from a query that was sent after it arrived.

**The ledger** is personal, so a notice has none, and is never a view. It only withholds offers, which is safe under P2 whatever it lacks.
**Contacts** and confirmations of the catalogue are recorded when the core sees a hold, and travel in its tick as before.

**Batching and backpressure.** One frame holds an event loop iteration's requests, and the core puts them in its next round. At most 500 holds per
replica wait for the core; the rest wait in the worker, where no store's timeout is running. Uploads bypass that queue. A store that continues an
incomplete view uses a hold with a timeout of 0, so that it can be queued too. Notices go first, [paced by the HTTPS thread](recall-time.md). Beyond the queue's limit,
the kernel drops connection attempts.

**Heartbeats** are single bytes of a chunked response, every 24 s. With their acknowledgements they take 132 bytes instead of 680.

| Heartbeat | MB a day | Why not |
|---|---|---|
| A request and its reply every 20 s | 2.9 | It remains the fallback behind a proxy that buffers |
| TCP keep-alive every 24 s (computed) | 0.37 | The kernel answers for a hung replica, and a proxy for a dead one |
| **A byte after a quorum read** | 0.48 | |

## The link

**It ends in a replica's ingress worker,** on `gateway_port`, and carries the stores' own bytes.

| Option | Why not |
|---|---|
| The prototype: the gateway parses, and the core decodes commands | The core must repeat every constraint of `Increment`, and cannot check a digest. Each new field of a command would tie the gateways' version to the cores'. The core also decrypts |
| Raw bodies to the core | The core's one thread would parse, hash and decrypt |
| **Raw bodies to a replica's worker, which forwards them like its own** | One more hop: 71 µs an exchange in an overload, on workers that the gateways have left idle |

So validation is the parser that exists, no frame from the network reaches the core, and the link's type has no operator's request. What remains
of a gateway's own input is a query: one at a time, with bounded renewals, and a group that does not decode only ends its holds.

**The credential** is a token, whose hash is an operator's setting and so survives a restore. The replica's worker asks the core about each link ten
times a second. That one message checks the token, shows that the core lives, and grants the window: the core's queue divided by its links.
It also carries the gateway's version and load, so `status` and Prometheus ask only replicas, and no operator's token ever reaches a gateway.
A gateway's certificate is for a server only. It sees the tokens of its stores, so after a break-in those and the authority must be rotated too.

**Failover.** A gateway's worker uses one replica at a time. After a refusal, 0.6 s of silence, or 1.5 s without a response it sends all open requests to the
next; each is idempotent. The third rule is for a replica that is cut off from its peers, which stays ready for 7.5 s. Each timeout doubles them, or slow
disks would keep every request moving. Tickets are functions of the replicated state, so **holds survive the loss of a replica**. A worker returns to its
preferred replica only once that has granted a second link. After 4 s without a replica, the gateway refuses everything.

**A model crosses each link once.** The core marks its range in the encoded reply, and both ends of a link keep the same cache of ranges.

| Model | The core's time per reply, whole | Marked and removed | Bytes per reply |
|---|---|---|---|
| 1.3 kB | 1.4 to 1.5 µs | 3.1 to 3.6 µs | 207 instead of 1,490 |
| 10 kB | 16 to 17 µs | 3.0 to 4.5 µs | 208 instead of 10,190 |
| 50 kB | 22 to 23 µs | 5.8 to 8.6 µs | 210 instead of 50,190 |

Those are 20,000 replies over a Unix socket, three alternating runs. Small models lose, so only those from 2.5 kB on are marked.

## Addresses and draining

A view has the chain's URLs when the store's tag differs: the operator's list, or else every gateway's. A store takes three by rendezvous hashing, which
spreads 8,000 stores over eight URLs within 10% and moves only a new URL's share. Those of `store.toml` follow, so a wrong list costs three attempts.
After a failure the first hedge goes to the other list, because a store at its longest backoff would otherwise need minutes to rotate past three dead URLs.
A change of the list ends no hold, so stores move as their holds end, within 15 minutes, without a storm.

A draining worker keeps its listener, which granian owns. It fails `/readyz`, refuses new holds, ends the others at 1,000 a second, and serves uploads until
the last is gone. A single replica does not drain, since its stores have nowhere to go.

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

**Renewals by themselves.** 12,000 holds on one gateway and one replica, 600 offers, three recalls 4 s apart, no early models. Three alternating runs with
`_renew_ticket` disabled and enabled. The times are per store and recall, and include 4 s of idle work and the tick that logs the confirmations.

| | Without | With |
|---|---|---|
| The core | 40 to 43 µs | 17 to 18 µs |
| The replica's worker | 15 to 17 µs | 3.0 to 3.4 µs |
| The gateway | 87 to 95 µs | 84 to 89 µs |
| A recall, p99 | 0.55 to 1.1 s | 0.58 to 0.91 s |

In `benchmarks.propagation` the gain is within the noise (130 to 145 µs against 107 to 146), because the new model after each recall still goes through the core.

**Gateways by themselves.** `benchmarks.storm --stores 1800 --window 6 --offers 600 --holds 9000 --fault F`, three replicas, three alternating runs each.

| | The storm's p99 | Holds that reconnect |
|---|---|---|
| No gateway, the leader is killed | 1.51, 1.52, 1.96 s | 2,940 |
| Three gateways, the leader is killed | 0.29, 0.31, 0.44 s | 0 |
| Three gateways, one is killed | 1.24, 1.51, 2.05 s | 2,940 |

At eight times the capacity of two cores (`--stores 12000 --window 1`, one run each), the servers made 851 exchanges per core-second through two gateways and 823
without. Of an exchange, 569 µs were the gateways' and 71 the replicas' workers'.

**Totals.** One run of the prototype had merged 1,644 increments of 1,961, while the disk was full and with stores that had not finished in the expected
number. Its files are lost, so that explanation stays unproven. Nine storms through the product's gateways, with killed and frozen leaders, killed gateways,
a restart of all replicas, an overload and distributed privacy, and six propagation runs all had exact sums for every offer.

**Faults.** Four runs of `tests.faults --gateways` (seeds 1 to 4, two or three gateways, both privacy modes, three with restores) had no violation in 241 faults and
12,389 increments. The checkers catch an offer state that lags one catalogue, and a core that ignores a revocation. In one run outside the tests, a store on release 0.3.0
uploaded, obeyed a recall and resent after a restore through two gateways.

## What failed

- **Pacing notices by granian's write callback.** The aim was to keep uploads from waiting behind notices on a saturated host. The callback of a write that
  needs no wait did not arrive, so every batch ran into its 0.2 s timeout, and the p99 at 3,000 stores became 2.3 s. The fixed rate stays.
- **Ending a streamed response** needs both `close()` and dropping granian's writer. Only a test with a real heartbeat showed that.
- **A log of changed tokens** in the replicated state was written and deleted: `changed_store_ids` already has them.
- **A drain looked like a proxy.** A store that loses two holds without a heartbeat uses short holds for an hour, at four times the traffic, and a rolling
  restart did that to it. A refusal now counts as a heartbeat.
- **An HTTPS server on the event loop,** for a configurable handshake timeout: [n-slow-link.md](../bugs/n-slow-link.md).

## Since then

[storm-time.md](storm-time.md) has the gateways on separate machines, and [queue-heartbeats.md](queue-heartbeats.md) the changes to their admission and windows.

- **Failover took 2 s too long.** The addresses were one endless cycle. A worker that had returned to its preferred replica was still at another position in it, so when that replica
  lost power, 8 of 22 workers tried it again first and waited for the connection timeout. The lost replica now comes last, the others in random order, and a further attempt starts every 0.3 s.
- **A store returned to its first URL** only after eight replies, about 80 minutes. It now returns after two, so within one hold. A fixed two would cost a store whose first URL is gone
  for good a connection every second reply, so each failed return doubles the count, up to eight.
- **`status` warns of a `gateway.toml` that lacks a replica.** The `Hello` states how many addresses the worker started with. Comparing the addresses themselves would also find a replica
  that has moved, but would warn wrongly wherever a gateway reaches a replica under another name.
- **A patch crossed a link once for each store.** After a change that the replicas had not retained, 5.3 kB of patch tripled the links' traffic, to 840 Mbit/s for each replica.
  A response still has one shared range, which is now the larger of its model and its part of the patch.

## The link's rules

A gateway runs the same ingress workers. Each has one *link*, over TLS, to an ingress worker of one replica.

| | Rule |
|---|---|
| Content | The stores' unparsed requests with their tokens' hashes, and queries for reports. A link carries no operator's request and no log command. A model crosses it once |
| Credential | A token, which the core checks ten times a second. Before the first check a frame has at most 1,000 bytes, and then 16 MiB |
| Backpressure | Each check grants a window: the core's 4,000 waiting requests divided by its busy links, and 1,000 holds divided by all. The worker also limits it to [what the link carries in a second](overload-recovery.md) |
| Failover | After a refusal, 0.6 s of silence or 1.5 s without a response or a part of one, a worker sends its open requests to another replica, trying one more every 0.3 s. It leaves [an unreachable machine](storm-latency.md) after 0.3 s. Its holds stay. It tries its preferred replica again every 10 s |
| Outage | After 4 s without a replica, it answers `unavailable`, also to its holds |
