# Recovering from an overload

K502, K513, K514, K515 and N102 had one shape: a timeout ended work that was progressing, and the retry brought the same work again.
Three rules replace those timeouts.

1. **A timeout measures the time without progress,** with a minimum rate where a peer could otherwise hold a resource for ever.
2. **Work that nobody awaits is dropped** before it reaches the bottleneck.
3. **Open work is bounded in the bottleneck's unit:** seconds of a link, increments of a core, descriptors of a worker.

## A gateway's link

| Rule | Value |
|---|---|
| Progress | A response, or bytes of an incomplete frame. Frames have at most 64 KiB, unless one message is larger |
| Window | What the link carried during a ping that took over 1 s, scaled to 1 s. Each faster ping raises it, by at most a factor of 2 |
| Backlog | The worker sends only queries while a ping is over 1 s old, and ends the link after 30 s |
| Expiry | 20 s in the ingress's queue, 30 s in the link's, or as soon as a store that has waited disconnects |
| Stalled | 5 s without a response to open requests, or without the ping's answer |

The ping is a request for an unknown path, which a replica's worker of any release refuses without its core.

| Option | Why not |
|---|---|
| Only count bytes as progress | The window of 4,000 replies of 7 kB is 28 s of an 8 Mbit/s link. Heartbeats and recalls wait that long, so every hold times out and adds a request |
| A window from the responses' latency | It cannot tell a slow link from slow disks, which need the whole window |
| Slow start | Each storm on a fast link would pay for it. So the first burst can still take up to 30 s |
| A timestamp in each grant | It misses the direction to the replica, and replicas of 0.4.0 |

## Operators

Admission control drops SYNs, which carry no credential.

| Option | Result |
|---|---|
| A port for operators | Covers browsers too, but every deployment would need new firewall rules and files |
| Pass the addresses of earlier operators | One load balancer or NAT gateway that they share with stores disables admission control |
| Refuse stores with 503 instead | Each refusal costs the handshake that the filter saves |
| **A maximum segment size of 1,117 marks the command line** | It needs no setting. Browsers and proxies do not set it. Anybody can, so it is no defence against an attacker |

The mark alone failed. With 40,000 stores resending, the command connected, but no core answered its health probe within 3 s: a window of 4,000 resends is 128,000
increments. With resends weighted by their increments, five pauses through the admin client took 3 to 11 s. All servers and the load shared three cores, on which
`fedbandit offers pause --help` took 6 s and whole commands 22 to 63 s. Nothing was measured with dedicated cores.

## Measured

`benchmarks.storm --stores 1500 --enrolled 1500 --window 3 --replicas 1 --cores 2 --gateways 1`, three alternating runs each, shows no cost below capacity.

| | Before | After |
|---|---|---|
| p99 | 0.167, 0.185, 0.149 s | 0.159, 0.166, 0.177 s |
| The gateway's CPU time for an exchange | 634, 601, 629 µs | 620, 546, 648 µs |

In one run, 1,500 downloads needed 85 s of a 1 Mbit/s link. `status` and `/readyz` failed meanwhile, the gateway ended the link after 30 s and refused 937 requests, and it served again at once.
