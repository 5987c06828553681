# Where the time goes in a storm and in a recall of 120,000 stores

These are 0.4.0's figures with a plain catalogue. [hard-case.md](hard-case.md) has the later ones, with a real flyer.

## The question for separate machines

One machine of 32 cores cannot answer issue 37's rows on goodput and latency. The load generator takes 0.6 to 1.2 ms an exchange and the servers
about as much, so 40,000 exchanges in a second need 60 cores or more. The host of the machine that we had also withheld 20% to 53% of its CPUs.

1. Does goodput grow with the gateways, and up to 50,000 a second?
2. What is the p99 of 40,000 stores in one second, 80 ms away, beside 120,000 holds? And when the leader, or a gateway with 40,000 holds, loses power in it?
3. What is the p99 of a recall to those 120,000?

The test network carries about 4,000 exchanges a second for each machine, whatever its cores (storm-throughput.md). The smallest cluster for
50,000 is thus 16 gateways of 4 cores, 3 replicas of 8, and 24 generators of 4.

## The cluster

That cluster ran twice, for 20 and 13 minutes, with 120,000 stores, 600 offers and an 80 ms round trip between the generators and the rest. Each machine tunnels its packets in user space, and
the hosts withheld 10% to 14% of the gateways' CPU time on average. A power loss was a partition 0.2 to 0.6 s into the storm, so nothing answered, followed by the loss itself. The totals were exact
after 1,050,000 and 890,000 increments. `benchmarks.storm.remote report --machine` prints everything below. [The docs](../../docs/performance.md) have the results of each scenario.

| The same machines | 40,000 in 1 s: p99, s | 120,000 in 2 s: goodput per second |
|---|---|---|
| Gateways as first built (c594856) | 2.89, 2.71 | 11,300 |
| With the [columnar core](columnar-core.md) | 2.36, 1.78 | 21,900 |
| With [heartbeats for queued requests](queue-heartbeats.md) | 1.62, 1.20 | 47,500 |

The last two rows' replies also had a patch of 5.3 kB. In the first row, the cores ran at 0.8 to 0.9 of their thread, the gateways were 54% idle, and the median store's TCP handshake ended after 1.0 s,
because its first attempts were dropped. So the machines mostly waited, and the fix was in how they coordinate.

## The storm

40,000 stores in one second beside 120,000 holds, at commit 652fdc9. Ranges are of three runs.

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Until 90% have finished | 1.64-1.67 s | 1.23 s | 0.9 s until that store starts, and one exchange |
| Until all have | 2.58-2.73 s | 1.33 s | The CPU time, 40,000 x 220 µs on 64 cores, is 0.14 s and overlaps. So do 5 kB each on 16 links |
| One exchange, median and p99 | 0.63-0.66 s, 1.32-1.43 s | 0.33 s | Four round trips, and two commits of 5 ms |

| Phase | Median, ms | p99, ms | Half had finished, s | 90%, s | All, s |
|---|---|---|---|---|---|
| The generator starts the store | 1-2 | 44-93 | 0.51 | 0.91 | 1.09-1.21 |
| TCP handshake | 88-90 | 311-325 | 0.61 | 1.02-1.04 | 2.12-2.13 |
| TLS handshake | 90 | 193-274 | 0.71-0.72 | 1.12-1.14 | 2.20-2.23 |
| Reservation | 198-216 | 631-653 | 0.97-1.02 | 1.40-1.42 | 2.40-2.42 |
| Upload and view | 203-224 | 578-640 | 1.21-1.24 | 1.64-1.67 | 2.58-2.73 |

| Until 90%, share of all cores | Computing (the product's processes) | Sending (the tunnel's processes) | Withheld by the host | Idle | Disk busy | Mbit/s sent |
|---|---|---|---|---|---|---|
| A gateway, mean of 16 | 27% | 25% | 10-12% | 35-36% | 0 | 58 |
| The leader | 29-36% | 4% | 4% | 53-59% | 10-12% | 230 |
| A follower | 14-24% | 3% | 0-7% | 69-84% | 3-12%, once 44% | 150 |
| A generator, mean of 24 | 36-37% | 19-20% | 12-14% | 31-32% | 0 | 36 |

The product's share includes its system calls. The leader's core used 0.70 to 0.72 of its one thread, its workers 1.1 cores, the estimator 0.4 to 0.9 and etcd 0.2. The period includes 0.3 s in which
no request has arrived yet, so the gateways were near saturation in the rest. **What a median exchange waits for:** 0.32 s for the network, and about 0.13 s in each of its two requests, for the gateway's
batch, the link, the core's round and the commit. Those four were not timed apart.

**Why the last were last: a slower machine.** Of the slowest 400 stores, 264 to 300 had started at one gateway, whose host withheld 28% to 62% of its CPUs in that run. Their reservation and upload took 0.4 to 0.6 s
each, and 47% to 82% had hedged. The very last ones waited a second for the kernel to repeat a SYN; the gateway's filter or the tunnel had dropped it. Hedges already repeat the slow ones' work elsewhere.

| With a power loss | Half, 90%, all finished, s | Why the last were last |
|---|---|---|
| The leader, two runs | 1.50-1.52, 1.87-1.95, 2.55-2.58 | Reservations of 1.3 s. The election starts after 0.25 s, and a third of the links wait 0.6 s before they move |
| The leader, the third run | 1.99, 2.79, 3.41 | Reservations of 2.1 s. The new leader's core was at 100% for 2.4 s |
| The gateway with 40,000 holds | 1.34-1.45, 1.78-1.87, 2.31-2.99 | A quarter to a half of them had started there. Its holds reconnect only after their heartbeat, so they add no load to the storm |

The first such run had a p99 of 2.9 s, with two causes. Links tried the dead replica again for 2 s, which is fixed (gateways.md). The new leader's core was saturated, which remains.

## The recall

120,000 holds, a third of them on one gateway, from the operator's acknowledgement. The operator was 80 ms away too, so a notice can arrive with the acknowledgement. The command took 0.32 to 0.41 s before it,
mostly round trips.

| | First | Half | 90% | p99 | All | Limit |
|---|---|---|---|---|---|---|
| Three recalls, s | 0.0 | 0.11-0.17 | 0.41-0.43 | 0.80-1.05 | 1.20-1.39 | 0.3: 40,000 writes of 30 µs on 4 cores |
| Three more, the first in a storm | 0.0 | 0.15-0.16 | 0.53-0.67 | 1.37-1.58 | 1.46-1.67 | |
| Even holds on 15 gateways, in the first cluster | 0.0 | 0.03-0.09 | 0.09-0.15 | 0.15-0.18 | 0.20-0.21 | 0.06 |

| Share of all cores | Computing | Sending | Withheld | Idle | Disk busy |
|---|---|---|---|---|---|
| The gateway with 40,000 holds, for 0.8 s | 46-50% | 24-32% | 8-9%; 12-27% in the second three | 5-12% | 0 |
| All gateways, from the submission until 90% | 14% | 12% | 9% | 63% | 0 |
| A replica, the same | 4-12% | 2% | 0-7% | 78-94% | 0-2% |

**Why the last were last: more work.** That gateway was saturated while the others idled. Each notice also makes its store hold again at once, which competes with the remaining notices.

## What stands in the way

| Missed | Measurement | Next |
|---|---|---|
| Goodput of 50,000: 34,000, 41,900 and 48,000 | Gateways and generators were 24% and 19% idle over a period that includes the ramp, and the generators started 1% of the stores 0.2 to 0.4 s late. In the middle run the host withheld 28% of the leader's CPUs | More gateways and generators. The core alone ends at 50,100 to 51,300, so little would be gained |
| The leader's loss, one run of three | The saturated core above. It happened in both runs in which the estimator started on a replica for the first time. The guess is its first job; no profile was taken, and a due snapshot would look alike | [It was a snapshot](core-memory.md), and is fixed |
| 85% of the empty handler: 56% to 62% | It takes 413 to 454 µs, so 75 remain. A worker takes 120 to 170 more, the cores 68 to 88, etcd 24 to 34 and the estimator 42 to 45. `py-spy` shows no function of a gateway above 9% | Compiled parsing and replies. Without the worker's part the share would be 75% |
| The roofline of 220 µs: a gateway takes 479 to 550 | The empty handler alone takes twice the roofline, three fifths of it in user space. granian sends session tickets and has no setting against it | Another HTTPS server |
| A storm during a recall: p99 3.9 s, one run | The generators ran both, and started 1% of the stores 2.6 s late. The servers' phases were as without the recall | Separate generators |
| A recall on one machine: 4.2 s, one of six | Half of the stores had it after 1.3 s, and the replicas' workers used 1.7 cores instead of 0.1. So a new model was probably ending holds, whose stores get the recall only with the core's paced reply | Send the notice to holds that wait in the worker's queue |
| Uploads during a recall: 0.33 to 0.37 s | One machine, where the generator's cores are saturated too | Measure on separate machines |
| An idle day with 2,000 offers: 1.09 MB | Models of 5 kB | Models as deltas |

**Worse at low load.** A storm of 4,000 on 12 cores has 816 to 873 exchanges per core-second, against 0.3.0's 903 to 1,004, alternating. The workers take 761 to 777 µs instead of 604 to 706, and the estimator 87 to 114
instead of 55 to 83. A worker's batch has only 20 requests there, so the fixed costs of blocks, the queue's timer and admission are the suspects. They were not isolated.

Not measured: packet loss and lost replies with the new hedging rule, distributed privacy at this size, replicas in separate sites, and the recall of 0.3.0 at this size on these machines.
