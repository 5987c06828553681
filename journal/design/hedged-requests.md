# Hedged requests

## Problem

With 2% of the replies lost, 4% of the stores lose one, so the p99 is the cost of a loss: a timeout of 1.16 s, and a new
connection. Roofline at 80 ms: TCP, TLS, reserve and upload take 0.32 s, and two rounds 0.05 to 0.1 s. A loss adds its
detection and two round trips, so a p99 of 1.0 s leaves at most 0.3 s for detection. Sending the upload with the
reservation would save a round trip, but reveals the bytes before the grant.

A shorter timeout was not built: it abandons requests that wait for an election, and those of an overload.

## Variants

Separate machines, 80 ms, 0.2% packet loss, 2% lost replies. The overload is 25,000 stores a second for 2 s.

| Variant | Storm p99, s | With the leader's power loss | Overload goodput of `empty-handler`, one run |
|---|---|---|---|
| No hedging | 1.79, 1.84, 1.85 | not run | 12,874 and 12,104 |
| A: two hedges, after 0.2 and 0.4 s | 0.88, 0.90, 0.93 | 1.70, 1.88, 1.36 | |
| B: three; the delay grows only with connected attempts; one slow reply does not raise it | 1.02, 0.92, 0.94, 0.96, 0.96, 0.96 | 1.33, 1.37 | 7,218 |
| B, a slow handshake hedged after 0.6 s, and no hedge before twice the handshake's time | | | 8,619 |
| The same with one hedge in all | | | 10,131 |
| C: connections hedged after 0.5 s, and none before twice the handshake's time | 1.26, 1.45, 1.19 | 1.81, 1.93, 2.53 | about 11,480 |

The guess was that duplicate handshakes cost the goodput. It was the connection attempts: an overloaded replica drops them
on purpose, and hedges defeated that. C repaired it and missed both latency targets, although its runs also had a p50
that was 70 ms higher for an unknown reason.

**Chosen: B, with only one hedge until some replica has the request, and none before 1.25 times the handshake's time.** The
separate machines were no longer available, so it was compared with B on one machine, with the delays and losses
emulated in the generator:

| | Storm p99, s | Frozen leader |
|---|---|---|
| B | 0.83, 0.83, 0.82 | 1.31, 1.30, 1.36 |
| Chosen | 0.82, 0.82, 0.82 | 1.56, 1.56, 1.54 |

On separate machines, the chosen rule has a storm p99 of 0.91, 0.93 and 0.95 s, and 1.57, 1.58 and 1.62 s with the leader's power loss.
storm-throughput.md has the later work on the following.

It still costs goodput. On one machine at 25,000 offered stores a second, alternating with the release: 11,927, 12,736 and
12,399 against 14,171, 15,006 and 7,653, the last while the host withheld the cores. The core then handles 1.3 hedges per
store. A run with 100,000 stores in a second gave no figure: all three tries passed a limit of 55 s while about one core was
busy, probably in the benchmark's set-up, which plans each increment in about 0.3 ms. The release had 11,650 to 14,152 a second there.

## The rules in full

A view has the chain's `store_urls` if their tag differs from the store's. The store saves them, takes three by rendezvous hashing
of its ID, and tries those first. Then come the URL that delivered its last view and those of its `store.toml`, so a wrong list strands no store.
It verifies each with its own authority.

A TLS handshake must complete within `handshake_timeout_s`.
A request without progress for 0.2 s or 2.5 round trips is repeated on up to three other connections, and the first reply wins.
A TLS handshake gets 0.5 s, and a name's resolution 1 s.
With `Prefer: heartbeats`, a request that waits for a working core gets a heartbeat after 0.1 s and then every 0.5 s, which postpones that.
Each of up to three calls of `request_sync()` adds one more connection to a request without progress for 1 s.
After two replies from another URL a store returns to its first, and after four and then eight if that fails.

## A store's timeouts

A request times out after 1 to 30 s without progress. The next replica follows after a jittered backoff of 50 ms to 4 s, or
up to 90 s in a long outage. A pending increment is kept until it is acknowledged or finally refused.
