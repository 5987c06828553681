# Heartbeats for queued requests, and admission by the TLS thread's lag

## Problem

With 40,000 stores in one second, 16 gateways were half idle and the cores used half of their thread, yet the p99 was 1.8 to 2.4 s. The phases showed why:
the slowest 1% spent 1.4 s in the TCP handshake, and the stores sent 26,000 to 40,000 hedges of requests that a server already had.

- **A queue caused its own growth.** A request that waited 0.2 s was hedged, which costs a handshake (the costliest step) and a second request in the same core.
- **So admission kept queues short, and far too short.** A gateway's worker dropped connection attempts at 45% of its window. With 21 links on a replica that was 51 waiting
  requests, or 30 ms of work. It also shortened its accept queue at 405 connections, which an 80 ms link reaches without any queue.
- **A dropped attempt costs a store a second,** where waiting would have cost tenths.

## Options

| Option | Result |
|---|---|
| No hedging | One machine: 7,900 a second against 6,600. A lost reply then costs 1.2 s again (hedged-requests.md), and timeouts replace the hedges: 46,000 of them |
| A later hedge for every request | Not built. The same trade, with a threshold that any longer queue passes |
| A budget of hedges, as in gRPC | Not built. It needs a client with many requests, and a store has two |
| **The server says that the request is in a queue that moves** | Below |

Holds already had a streamed reply with heartbeats, so a store only adds `Prefer: heartbeats`. A worker sends one after 0.1 s and then every 0.5 s, but only within 0.75 s of the
core's last reply. That covers an election, in which a hedge finds no faster server, and a worker that is cut off falls silent. A lost reply is still hedged after 0.2 s, or 0.25 s at 80 ms.

With that, a deep queue is safe. `RequestQueue` takes 2,000 requests before any drop, and forwards uploads before reservations. Stores of 0.3.0 do not ask for heartbeats, bypass that queue, and keep
the old rule. The core's queue grew from 2,400 to 4,000 and is divided only between busy links, since an even share of 64 gateways with 16 workers would be 12 requests.

## The wrong guess: that the queue is in front of the core

On one saturated CPU, heartbeats changed nothing: 6,000 stores sent 5,990 hedges and got 650 heartbeats. The handshake's median was 0.02 s and the reservation's 0.67 s, and a trace showed
2,300 reads of bodies that had long arrived. granian runs its accept loop, with the handshakes, as the runtime's main future, which tokio polls once for every 61 tasks. One poll does dozens of
handshakes, and each exchange then needs many task polls. So new stores overtake admitted ones, whose heartbeats wait in the same queue.

| Attempt | Result |
|---|---|
| granian's multi-threaded runtime with one thread, where the accept loop is an ordinary task | 3,700 and 4,900 hedges. No clear gain |
| An accept queue of 2, as before | Hardly limits: the loop empties it at each poll |
| Pausing the accept loop, so that the kernel queues | granian has no call for it |
| **A filter that drops a share of SYNs, from 0 at a lag of 30 ms to all at 100 ms** | The lag stays below about 0.13 s. With a CPU of its own for the gateway, 600 hedges for 4,000 stores |

The lag is the median time of a body's read, because nearly every body has arrived with its head. The minimum was tried first, and fell to zero at the end of each convoy of reads. The share is proportional
because a drop takes effect only two round trips later. Nothing is dropped while the machine accepts under 300 connections a second: after a recall, 12,000 open connections caused the lag, and the filter only
starved the uploads' new ones (230 timeouts against 18, one run each). The client also gives a TLS handshake 0.5 s instead of 0.2, and a reply 2.5 handshake times instead of 1.25. A frozen server thus costs its stores 0.3 s more.

## Measured

The cluster of [storm-time.md](storm-time.md), with the same replicas' data and the columnar core on both sides. These changes were measured only together. Each reply also carried a patch of 5.3 kB.

| | Before | After |
|---|---|---|
| 40,000 in 1 s: p99, s | 2.36, 1.78 | 1.62, 1.20 |
| Its hedges of a sent request; timeouts | 39,610, 26,463; 2,092, 121 | 4,615, 1,650; 0, 0 |
| 120,000 in 2 s: goodput per second | 21,900 | 47,500 |
| 40,000 in 2 s on 4 gateways: goodput per second | 7,600 | 13,100 |

With 4 gateways there are still 30,000 hedges. There the queue is in the machine's network, where the worker cannot see it.

## The cipher suite

rustls took the client's first suite, AES-256-GCM with SHA-384. The server now prefers AES-128-GCM with SHA-256, whose key schedule uses the processor's SHA instructions. The empty handler's exchange
went from 460, 456, 482 and 430 µs to 352, 441, 412 and 409, alternating on a loaded machine. The keys are P-256, so the security level stays 128 bits.
