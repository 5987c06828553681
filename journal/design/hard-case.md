# Where the time goes in the hard case

`python -m benchmarks.hard_case` has 120,000 stores that hold downloads, in 64 segments of uneven size. The flyer has 600 offers with tags, caps,
payloads and local dates, and the stores claim quotas. 45% of the holds and of a storm's 40,000 stores start at one gateway. The storm comes alone,
during a recall, during the import of next week's flyer, and while the leader is silent. The storm and the holds have separate generator processes.
Every run ends with an exact check of the totals. [storm-time.md](storm-time.md) has the earlier figures, with a plain catalogue.

On ca9d3096, it runs with this release's `benchmarks/` and these edits: no `is_confirmed`, `FailureScope`, `HeldViewReply` or `request_claim`, and the whole offer state's tag in `storm/sections.py`.

## The question for separate machines

On one machine both the servers and the generators are saturated (below), so its latencies measure CPU time, and hide every wait that a round trip causes.

1. With the real flyer, 80 ms away, what is the storm's p99: alone (target 0.66 s), during a recall (1 s), during an import, and while the leader loses power (1.3 s)? How does 0.4.0 compare on the same machines?
2. Was the earlier 3.9 s during a recall the generators' fault, which ran both loads?
3. If all three replicas lose power under load, with their unsynced writes, is any acknowledged increment or change lost?

The smallest cluster that answers them is that of storm-time.md, whose generators were already 70% busy with the storm alone, plus machines for the holds:
3 replicas of 8 cores, 16 gateways of 4, 24 storm generators of 4, 8 hold generators of 4, and the operator's 2 cores.

## Separate machines

That cluster ran for 31 minutes. ca9d3096 and ae297db1 alternated three times, each with a new deployment, and a fourth run added [N1002's fix](../bugs/n1002-recall-behind-a-model.md) to ae297db1.
A third of the holds were on one gateway, and the storms were spread evenly. A power loss was a partition 0.1 to 0.25 s into the storm (0.9 s in the fourth run), and then the loss itself.
The totals of 162,000 increments were exact in all seven runs. The first run of ae297db1 was traced, which costs 2 µs a request.

| The storm's p99, s | ca9d3096 | ae297db1 | With the fix | Half, 90% and all had finished, ae297db1 | Limit | Target |
|---|---|---|---|---|---|---|
| Alone | 1.18, 1.89, 1.40 | 1.04, 1.16, 1.07 | 1.07 | 1.1-1.2, 1.5-1.6, 2.0-2.4 | 0.33: four round trips and two commits | **0.66** |
| During a recall | 2.04, 1.79, 1.67 | 2.05, 1.80, 1.78 | 1.57 | 1.4-1.5, 1.8-2.0, 3.2-4.0 | The same | **1** |
| During an import | 5.18, 5.71, 4.92 | 3.33, 2.54, 3.31 | 2.78 | 2.0-2.3, 2.7-3.1, 4.0-5.3 | 0.5: two more round trips | |
| While the leader loses power | 1.55, 1.80, 1.73 | 1.70, 1.34, 1.53 | 1.73 | 1.3-1.4, 1.7-2.1, 2.3-2.8 | 0.6: with an election after 0.25 s | **1.3** |

Only the storm alone and the storm during an import lie outside 0.4.0's range.

| Until the holds have it: median; p99, s | ca9d3096 | ae297db1 | With the fix |
|---|---|---|---|
| A recall in a storm | 0.28-0.36; 1.90, 1.73, 1.94 | 0.04-0.16; 1.89, 1.38, 1.72 | 0.11; 1.69 |
| A recall 17 s after a storm, among its models | 0.15-0.45; 4.94, 1.66, 1.72 | 0.08-0.35; **6.18, 6.87, 4.41** | 0.12; 0.94 |
| A flyer in a storm | 5.9-7.1; 13.6, 16.6, 15.3 | 3.9-4.9; 14.0, 13.8, 13.4 | 4.4; 12.4 |

| ae297db1: median and p99 of each phase, s | The generator's lag | TCP | TLS | Reservation | Upload and view |
|---|---|---|---|---|---|
| Alone | 0.00, 0.01-0.03 | 0.08, 0.11-0.28 | 0.09, 0.11-0.14 | 0.19-0.23, 0.55-0.57 | 0.19-0.23, 0.51-0.57 |
| During a recall | 0.00, 0.01-0.04 | 0.09, **1.1** | 0.09, 0.14-0.27 | 0.27-0.30, 0.83-1.03 | 0.27-0.31, 0.84-0.94 |
| During an import | 0.00, 0.01-0.04 | 0.08, 0.10-0.28 | 0.08, 0.11-0.17 | 0.21-0.25, 0.85-1.31 | 0.90-1.06, 2.0-2.6 |
| While the leader loses power | 0.00, 0.03 | 0.08, 0.28-0.31 | 0.09, 0.13-0.24 | 0.29-0.41, 0.76-1.09 | 0.30-0.35, 0.74-0.79 |

| ae297db1, until 90% | Gateways computing | Withheld | Idle | The busiest core's thread | Disk busy | Storm's generators idle | The holds' longest lag, s |
|---|---|---|---|---|---|---|---|
| Alone | 24-28% | 6-8% | 34-37% | 60-81% | 14-25% | 37-41% | 0.03 |
| During a recall | 32-36% | 8-11% | 24-30% | 81-84% | 10-17% | 40-43% | 0.09 |
| During an import | 29-32% | 6-11% | 30-33% | 72-76% | 8-22% | 43-48% | 0.1-0.4 |
| While the leader loses power | 24-25% | 7-12% | 39-42% | 54-68% | 6-8% | 40-46% | 0.02 |

The rest of a gateway, about a third, went to the network's tunnel and the machine's own agent. Each period includes 0.25 s before the first request arrives, so the shares in the storm itself are a fifth higher.
**The generators were not the limit,** and the earlier 3.9 s during a recall was theirs: 0.4.0 takes 1.7 to 2.0 s with separate ones. The holds' generators lagged by up to 2 s while a flyer spread.

| Means of the traced storm, ms | Reading, and a gateway's batch | A replica's worker | Until the round | Commit | Reply |
|---|---|---|---|---|---|
| Alone: the leader; a follower | 7 and 7 | 9; 19 | 14; 34 | 26; 64 | 4; 6 |
| During an import | 64 and 32 | 70; 40 | 32; 32 | 45; 54 | 15; 14 |

The gateway's figures are of one machine, whose host withheld half of its CPU time during the import.

### What stands in the way

| Missed | Measurement | Why the last were last |
|---|---|---|
| Alone: 1.04 to 1.16 s, for 0.66 | The median is already 0.57 to 0.65 s. Each request spends 0.11 to 0.15 s beyond its round trip, most of it in the replicas' rounds and commits, whose cores are near saturation at 80,000 requests in a second | Both requests waited about 0.5 s. In one run, 354 of the slowest 400 had started at one slow gateway; in the others they were spread |
| During a recall: 1.57 to 2.05 s, for 1 | The gateway with 40,000 holds was 11% to 14% idle, and dropped connection attempts | More work: 285 to 340 of the slowest 400 had started there |
| The leader's loss: 1.34 to 1.73 s, for 1.3 | It adds 0.2 to 0.7 s to the storm alone, which already takes 1.1 | A fault: reservations waited for the election, and then for two replicas' backlog |

### All three replicas lose power

120,000 stores uploaded over 80 s, and three operators changed offers' values without a pause. All replicas lost power together three times, with their unsynced writes, and were started 2 s later.
That was after 25,038, 55,289 and 106,548 acknowledgements. The generator never repeats an acknowledged increment, and the totals equalled all 120,000. All 127 acknowledged changes
were in the catalogue, and no other. Acknowledgements stopped for 14.9, 13.5 and 13.1 s.

## Overload

`python -m benchmarks.hard_case.overload` raises the rate in steps while it runs `status`, pauses offers and probes `/readyz`. The generators of one machine cannot overload 15 cores, so the servers had one or two. One run each.

| Servers | Offered per second | Goodput | Until it had recovered | Pauses, s | `status` |
|---|---|---|---|---|---|
| One replica with four workers, one core | 1,800 for 40 s | **85-565** | 165 s | **27, 45, and one failed** | **Mostly 1: "no replica serves stores"** |
| The same, with [N1001's fix](../bugs/n1001-collapse-on-shared-cpus.md) | 1,800 for 40 s | 1,000-1,740 | 60 s | 7 | 0, after 8 to 13 s |
| Three replicas, two cores, with the fix | 1,900 for 55 s | 1,670-1,900 | 60 s | 10-13 | 0, after 17 to 18 s |
| One replica and a gateway, one core, with the fix | 2,500 for 40 s | 620-1,210, with up to 64,000 waiting | 130 s | 3-13 | 0, after 3 to 16 s |

The totals were exact in every run. With the fix, a pause reached the holds up to 11 s before its command had exited. `/readyz` never gave a wrong answer, but most probes of a
server that was overloaded timed out after 5 s, because admission control drops them like stores. That is K514's remainder, and is open. `status` exits with 0 meanwhile, and does not mention the overload.

The first guess at the collapse was the generator, which lagged by up to 16 s in the first run. It was worse in a run in which that lag stayed below 1.3 s.

## One machine, after this release's speed work

32 EPYC cores: 15 for three replicas and three gateways, and 17 for the generators. ca9d3096 and 7834e104 alternated three times, with exact totals. The runs' CPUs waited for the host
for 22, 3 and 14 s, and for 23, 43 and 1 s, and the latencies follow that more than the version. **No storm differs from 0.4.0 beyond the range of its runs.** A recall does.

| p99, s | ca9d3096 | 7834e104 | Half, 90% and all had finished, 7834e104 |
|---|---|---|---|
| The storm alone | 4.37, 2.36, 2.61 | 3.21, 3.67, 2.50 | 1.8-2.5, 2.6-3.7, 3.6-5.0 |
| During a recall | 5.39, 3.91, 4.34 | 4.05, 5.37, 3.60 | 2.6-3.0, 3.7-5.0, 5.7-7.0 |
| During an import | 9.67, 7.48, 10.4 | 7.63, 9.63, 6.40 | 4.5-6.2, 6.3-8.4, 7.9-18.2 |
| While the leader is stopped | 2.51, 1.95, 2.76 | 2.64, 2.41, 2.13 | 1.8-2.2, 2.5-2.8, 3.0-6.0 |
| That recall's delivery | 1.73, 4.71, 1.88 | **1.36, 1.41, 1.34** | 0.6, 1.0-1.1, 1.4-1.5 |
| That flyer's delivery | 14.1, 11.2, 16.9 | 13.7, 17.1, 11.3 | 7.9-13.2, 10.2-16.2, 11.4-18.3 |

| 7834e104, until 90% | Servers idle | Cores of the gateways, replicas' workers and cores | The busiest core's thread | Disk busy | Generators idle | The generator's lag, p99, s | TCP, p99, s |
|---|---|---|---|---|---|---|---|
| The storm alone | 4-6% | 9.4, 2.2, 1.4 | 53-59% | 9% | 3-9% | 0.3-0.6 | 2.3-3.1 |
| During a recall | 5-6% | 10.0, 1.4, 1.5 | 70-75% | 7% | 2-5% | 0.8-1.1 | 3.1-4.7 |
| During an import | 5-6% | 9.4, 2.2, 1.6 | 60-64% | 6% | 4-5% | 0.3-0.9 | 4.6-6.3 |
| While the leader is stopped | 11-15% | 9.6, 1.6, 1.0 | 46-53% | 5% | 10% | 0.2 | 1.4-2.3 |

The limit is 1.2 s of the servers' CPU time (below). **What stands in the way is CPU time,** two thirds of it the gateways', and the generators are saturated too. The last stores' connection attempts had been dropped.
The holds had 0, 29,000 and 116,000 timeouts, and with 0.4.0 177, 50,000 and 104,000, rising with the wait for the host. Their cause was not isolated.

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
