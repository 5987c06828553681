# The storm benchmark, and the first bottleneck that it found

## Generator

The choice was C with OpenSSL, or Python on non-blocking sockets. Most of a client's cost is OpenSSL's handshake in
either case, and Python can reuse the real client's `Failover` and the real encodings, so the retry policy cannot drift
from the product's. The generator runs one process per spare core and reports how late it started each store. asyncio's
TLS transport was not tried; the sockets are driven directly.

CPU time comes from each server process's CPU clock. The ticks in `/proc` are 10 ms, and PostgreSQL has about 100
processes that each run for a few ticks.

That generator was a bottleneck after all, although its start lag looked small. OpenSSL 3.0 cost it 2.0 ms an exchange,
so 20 cores managed 10,000 a second, and the empty handler's p99 at 12,000 stores was 420 ms. Turning off certificate
verification saved 3%. `benchmarks/storm/tls.py` now replays the real client's ClientHello and runs the key schedule itself,
without authenticating the server: 0.8 to 1.1 ms an exchange, and that p99 is below 100 ms. Most of the
old miss at 12,000 stores was this: with the new generator, the `baseline` tag has a p99 of 345 ms (193-785). All targets get this client,
and the server's work is unchanged. It still saturates near 25,000 exchanges a second on 20 cores.

## The PostgreSQL peer

Choices made in its favour: an insert-only table with no rollup of totals, no estimator, a view that may lack the
acknowledged increment, no pool reset query, no session tickets, raw request bodies without pydantic, one socket per
worker. It has no failover, so the fault scenarios do not run against it. It does keep the reservation, because without
one a restored store reveals a second draw of noise.

## The empty handler was 6x slower than expected

The first run gave 470 exchanges per core-second for an empty granian handler, against about 2,900 connections per second
measured earlier, and 20 generator cores produced only 3,400 exchanges per second.

Wrong guesses: page faults in a fresh virtual machine, and wake-ups between cores. `perf` showed half of all samples in
OpenSSL's generic big-number code, which P-256 and X25519 do not use. The host's OpenSSL configuration lists P-384 first,
and the server takes the client's first key share.

| Client's key share | Empty handler, exchanges per core-second | p99 at 4,000 stores |
|---|---|---|
| The host's default, P-384 | 434-501 | 320-750 ms |
| P-256 | 738 | 23 ms |

The store's client now asks for P-256. It is on that host's list too, it is the curve of the certificates, and unlike
X25519 it is available on FIPS hosts. The host's configuration is unchanged, and all three targets get the same client.
The cost: a store no longer follows a host's preference for a larger or post-quantum group.
