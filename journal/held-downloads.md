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

The regret at a launch was not measured. A held store is never staler than a polling one.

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

## Left

At 120,000 stores the wave takes 6 s, although the release rate allows 3.2 s; the cause was not isolated. Uploads were
0.2 s slower during it. A change sends the whole catalogue, where a delta would be a tenth of it. After a replica restarts,
idle stores stay with the others.
