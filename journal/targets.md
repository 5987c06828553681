# Targets of 0.2.0, met and missed

The learner's rows are from `c17b903`, on chains 1000 to 1047; docs/regret.md has the commands. Ratios are geometric means.

| Learner | Target | Measured | Met |
|---|---|---|---|
| Over the release's `federated` | 0.70 | 0.739 | no |
| The same, keyless | 0.85 | 0.826 | yes |
| Over `local-only`, worst chain | 1.05 | 1.89; three chains are above | no |
| The same, worst decile of stores | 1.15 | 1.97; four chains are above | no |
| Over `centralized`: mean, worst | 1.2, 2 | 1.56, 5.47 | no |
| `centralized` over the release's; worst over `local-only` | 1, 1.05 | 0.86, 0.67 | yes |
| Standard seven over the release's | 0.95 | 1.37 | no |
| 2-day delay over `centralized` | 1.4 | 1.08 | yes |
| 2-day delay over `local-only` | 0.6 | 0.65 | no |
| Month six over `centralized`, one seed | 1.5 | 1.12 | yes |
| Small chains over `local-only`, median | 1.05 | 0.91 | yes |
| Secure aggregation at ε = 0.1, six chains | 0.8 | 1.11 | no |
| Named constants; lines of `learning/` | 80; 5,172 | 79; about 4,100 | yes, but some literals are unnamed |
| A decision over river's | 0.5 | 0.20, or 0.29 with a key and eligibility; an earlier run gave 0.32 and 0.61 | yes without a key |
| An estimate for 120,000 stores and 600 offers | 2 s | At most 0.71 s warm, 4.8 s cold | warm only |
| One faulty store; 1% of them, on launch-day | +2%; +15% | +3% ± 3%; +4% ± 3% | unresolved; yes |
| 1% of them on similar-stores | +15% | +19% ± 17% | unresolved |
| Halving the simulator's step, 14 tuning chains | 2% | 1.5% ± 2.4% | within the noise |
| 48 chains on 32 cores | 5 minutes | 3 min 46 s on 29 cores | yes |

| Serving | Target | Measured | Met |
|---|---|---|---|
| One replica destroyed, another restarted | 10 s | 3.2 to 5.7 s | yes |
| One clock 60 days wrong | Serving | In 3.0 to 3.8 s | yes |
| Slow leader, p50 | 1.5x | 1.01 to 1.08x | yes |
| Every fsync slow | 400/s | 400 to 450/s | yes |
| Power loss of all replicas | 5 s | 4.1 to 4.3 s over three sites | yes |
| Storm p99 | 1.0 s | 0.91 to 0.95 s | yes |
| The same, and the leader loses power | 1.8 s | 1.57 to 1.62 s | yes |
| A recall reaches 12,000; 120,000 stores | 2 s; 10 s | 0.45 s; 6.5 s | yes |
| Idle traffic | 0.4 MB | 0.31 MB | yes |
| Share of the empty handler | 75% | 51% to 66%, median 56% | no |
| Goodput | 25,000/s, or the generator's 23,000 to 24,500 | 16,150/s; the release has 15,310 | no |
| Ten times capacity, of the goodput in the same round | 80% | 91% on a quiet host; 52% and 119% on a loaded one | on a quiet host |

docs/performance.md has the commands. The first four rows, and the recall of 120,000 stores, were measured before the changes
in "Core time and admission" of storm-throughput.md.

## What the fresh chains showed

The tuning chains hid the worst case: none of the middle-sized ones exceeded `local-only`, but chains 1024, 1036 and 1043 do.
We have not isolated the cause. Find it on chains below 1000 with 1043's effects, and report on a new block.

The simulator charged a store for a download every 5 s while the chain waited for its first checkout, which gave up to 29 MB a
day. It now counts within the client's token bucket: 1.4 to 1.5 MB on two chains. It still delivers views at that interval, which
is nearer to held downloads than to polling.

The hour-long run of 12,000 stores (docs/demo.md) had 1.009 times the simulator's regret, which meets the target of 10%, but 3.4 times
that of `centralized`. It missed the backlog. The outage began at time 0, so those stores probably had no model to plan from.
