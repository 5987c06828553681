# Where the time goes in the hard case

`python -m benchmarks.hard_case` has 120,000 stores that hold downloads, in 64 segments of uneven size. The flyer has 600 offers with tags, caps,
payloads and local dates, and the stores claim quotas. 45% of the holds and of a storm's 40,000 stores start at one gateway. The storm comes alone,
during a recall, during the import of next week's flyer, and while the leader is silent. The storm and the holds have separate generator processes.
Every run ends with an exact check of the totals. [storm-time.md](storm-time.md) has the earlier figures, with a plain catalogue.

On ca9d3096, it runs with this release's `benchmarks/` and three edits: no `is_confirmed`, no `FailureScope`, and the whole offer state's tag in `storm/sections.py`.

## The question for separate machines

On one machine both the servers and the generators are saturated (below), so its latencies measure CPU time, and hide every wait that a round trip causes.

1. With the real flyer, 80 ms away, what is the storm's p99: alone (target 0.66 s), during a recall (1 s), during an import, and while the leader loses power (1.3 s)? How does 0.4.0 compare on the same machines?
2. Was the earlier 3.9 s during a recall the generators' fault, which ran both loads?
3. If all three replicas lose power under load, with their unsynced writes, is any acknowledged increment or change lost?

The smallest cluster that answers them is that of storm-time.md, whose generators were already 70% busy with the storm alone, plus machines for the holds:
3 replicas of 8 cores, 16 gateways of 4, 24 storm generators of 4, 8 hold generators of 4, and the operator's 2 cores.

## One machine, before this release's speed work

32 EPYC cores: 15 for three replicas and three gateways, and 17 for the generators. ca9d3096 and e0125305 alternated three times. In the first pair, the host
withheld 4% to 7% of the CPU time; its figures are in brackets. The limit is the servers' CPU time: 40,000 empty exchanges of 450 µs on 15 cores take 1.2 s, so the last store waits 0.2 s.

| The storm's p99, s | ca9d3096 | e0125305 | Half, 90% and all had finished, e0125305 |
|---|---|---|---|
| Alone | 1.85, 2.20 (4.09) | 2.56, 3.31 (5.91) | 1.9-2.5, 2.7-3.4, 5.3-5.5 |
| During a recall | 3.53, 3.80 (6.68) | 3.56, 4.11 (5.45) | 2.3-3.0, 3.7-4.1, 5.1-5.8 |
| During an import | 5.76, 7.19 (10.7) | 6.76, 7.50 (7.04) | 4.9-5.4, 6.7-7.2, 7.8-8.5 |
| While the leader is stopped | 2.02, 2.03 (2.75) | 2.14, 2.21 (2.43) | 1.8-1.9, 2.4, 2.9-3.1 |

| Until the holds have it, p99, s | ca9d3096 | e0125305 | Half, 90% and all, e0125305 | Limit |
|---|---|---|---|---|
| A recall | 1.62, 3.16 (2.03) | 1.47, 1.64 (1.78) | 0.9, 1.3, 1.7 | 0.24: 120,000 writes of 30 µs |
| A recall in a storm | 3.16, 3.18 (4.69) | 3.34, 3.43 (4.56) | 2.1-2.4, 2.8-3.1, 3.4-3.6 | |
| A flyer in a storm | 10.5, 13.4 (29.3) | 11.3, 13.3 (13.3) | 9.2-9.8, 10.3-12.0, 11.7-13.4 | 4: four replies, a second apart by the stores' grid |

| e0125305: median and p99 of each phase, s | The generator's lag | TCP | TLS | Reservation | Upload and view |
|---|---|---|---|---|---|
| Alone | 0.05-0.18, 0.2-0.9 | 0.12-0.37, 1.8-2.8 | 0.05-0.15, 0.3-1.0 | 0.32, 1.0-1.2 | 0.35, 1.0-1.4 |
| During a recall | 0.05, 1.0 | 0.29-0.37, 2.8-3.2 | 0.09-0.13, 1.1 | 0.30-0.36, 1.6-2.3 | 0.34-0.40, 1.9-2.2 |
| During an import | 0.04, 0.2 | 0.09, 4.4-4.9 | 0.10, 0.9 | 0.55-0.62, 2.3-3.1 | **2.4-2.9**, 4.8-5.7 |
| While the leader is stopped | 0.04, 0.2 | 0.07, 1.4 | 0.04-0.08, 0.3 | 0.44, 1.4-1.5 | 0.31-0.42, 1.2 |

| e0125305, until 90% | Servers idle | Cores of the gateways, replicas' workers and cores | The busiest core's thread | Disk busy | Generators idle | The holds' longest lag, s |
|---|---|---|---|---|---|---|
| The storm alone | 6-7% | 9.0, 2.2, 1.5 | 55% | 9% | 5-6% | 0.1-0.3 |
| During a recall | 12-15% | 9.0, 1.4, 1.3 | 52% | 6-9% | 2-3% | 1.3 |
| During an import | 8% | 8.7, 2.1, 1.8 | 60-66% | 6% | 1-6% | 1.6-4.3 |
| While the leader is stopped | 12-13% | 9.7, 1.7, 1.1 | 50-59% | 5% | 10-12% | 0.02 |
| A recall alone | 42-51% | 5.5, 0.2, 1.1 | 68% | 1% | 20% | 0.5 |

**The machines were busy,** on both sides. **The last were last** because admission control had dropped their connection attempts: the TCP phase has the longest tail.
In a recall, the holds' generator was a large part of the result, since it read replies up to 1.3 s late. It has since used the kernel's receive times.
During an import, each store of the storm repeats its upload for the parts of 46 kB, and competes with the 5.5 GB that the holds fetch.
e0125305's holds had 91,000 to 122,000 timeouts in a run, and ca9d3096's up to 6,000.
