# Held downloads

## Problem

A recalled offer was served for up to ten more minutes, and an idle store paid for a TLS handshake 144 times a day. The
targets: 2 s for 12,000 stores, 10 s for 120,000, and 0.4 MB a day.

Roofline: half a round trip, a quorum read of 20 to 40 ms, and one reply per store. 40,000 replies with a 3 KB catalogue
are 1 Gbit for each replica. In bytes, a request and its reply take 680, a connection 1,950 and a keep-alive probe 104.
Heartbeats every 10 minutes and probes every 3 take 145 KB a day, which leaves 250 KB for models.

## Options

Only polling and the chosen design were built.

| Option | Result |
|---|---|
| Polling, kept as `download_mode = "polling"` | At a launch's interval of 5 s: p50 2.5 s, p99 5.9 s, and 25 KB of server memory per store, because it keeps its connection too. Afterwards minutes |
| A notification, followed by an ordinary download | Needs no new rule for the view's age, but doubles the requests and the heartbeats' bytes |
| A stream | Saves the 300 bytes of a request per view, but needs a second connection for uploads, whose replies then cross |
| Heartbeats instead of TCP keep-alive | 330 KB a day at 3 minutes |
| **Long polling on the one connection** | p50 0.22 s and p99 0.39 s at 12,000 stores; 6.0 to 6.5 s at 120,000; 27 to 32 KB per store |

A held store is never staler than a polling one. On `launch-day`, models without any delay have 0.967 times the regret of
the client's polling, with a standard error of 0.017 over 16 seeds (`python -m experiments.download_modes`). Polling every 5 s
at a launch already has nearly all of the gain, so holds pay for recalls and bytes, not for regret.

## What the design had to solve

- **The view's age.** Dating a view by its request would overstate the age by up to ten minutes, and dating it by its
  arrival would understate it. The reply states how long it was held before the quorum read that confirmed it.
- **A timing channel.** The coordinator chooses when a reply arrives. It could aim one at a snapshot, and read that
  snapshot's length from the next request's time or from its timeout. The next step therefore waits for the snapshot grid,
  the reply is dated by that grid, and timeouts are whole seconds. The grid also spreads the reconnect storm over 0.9 s.
- **Abandoned holds.** An upload closes the held connection. Eight of those would fill the token's limit, so a store's new
  hold releases its old one. Two clones then get unchanged replies, and fall back to polling.
- **Two token buckets.** The planner charged each view one token, so pushes would have drained its launch burst early. It
  now charges an early view only the share of the interval that had passed.
- **Admission control** sampled 8,192 descriptors and subtracted the held requests, so it would never have seen an overload.

## Real middleboxes

`python -m tests.client.middleboxes`, with an idle timeout of 30 s and seven changes in 15 minutes, one run each:

| Middlebox | Delays, s |
|---|---|
| nginx 1.22, terminating TLS and buffering | 0.05 to 0.10. It answered 504 twice, and the store then shortened its holds |
| haproxy, relaying TCP | 0.05 to 0.11 |
| Linux's connection tracking, dropping silently | 0.05, 99, 114, 28, and then 0.05 three times |

The first attempt used a new campaign, whose frequent models kept the connection busy for five minutes. It then failed a limit
of 2 s for the last changes behind the firewall, with 11 s, because the store was still learning. That limit was wrong in any
case: the hold grows by 2% until it is lost again, so a change can still wait for one hold's timeout. The limits now state that.

## Returning to a restarted replica

After a rolling restart, two thirds of the connected stores were on one replica and none on another, which doubles the
duration of a recall and would miss 10 s at 120,000 stores. A store now returns to its first choice after eight replies from another:
80 minutes for an idle one. If that replica is still down, it costs one hedge. Closing connections on the server was not built: a
replica does not know the others' load, and a lost hold shortens the store's later ones.

## Left

At 120,000 stores the wave takes 6 s, although the release rate allows 3.2 s; the cause was not isolated. Uploads were
0.2 s slower during it. A change sends the whole catalogue, where a delta would be a tenth of it.

## Tickets, notices and heartbeats as built

With `hold` (`timeout_s`, `estimates_delay_s`, `heartbeat_s`), an ingress worker delays the reply until the catalogue
changes, the model changes and that delay has passed, or the timeout. The view's age starts `held_s` after the request.
An upload closes the held connection.

The core authenticates a hold once, gives the worker a *ticket*, and keeps nothing. Twice a second, and at once after a change, it
makes a quorum read and *reports* to each worker which groups of holds have ended, and which stores' settings have changed.

| The hold ends by | The reply |
|---|---|
| A change that withholds an offer | A *notice*: one reply for all stores of a segment, without a ledger or a model. The store obeys it at once, and fetches the view next if the change also adds something. The worker issues the store's next ticket itself, and confirms those in batches |
| Its timeout, a model, another change, or a change of the store's settings or token | From the core, after a new quorum read. A store takes early models only within 0.3 MB a day and its download limit |
| The loss of the quorum, or draining | `unavailable` |

Every 24 s, and only after a report, the worker sends a *heartbeat*: the byte `0xc0` of a chunked response. The reply's status,
in two bytes, and its body follow the heartbeats. A store notices a lost hold within 27 s, or later on a slow link. After two in
a row, it uses holds of 10 to 20 s without heartbeats for about an hour. Those pass a proxy that buffers, and take 3 MB a day.
