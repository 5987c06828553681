# Targets of 0.2.0, met and missed

The learner's rows are from `573e417`, on chains 1048 to 1095; docs/regret.md has the commands. Ratios are geometric means.
In parentheses is the learner of `d316d5e` on the same workloads.

| Learner | Target | Measured | Met |
|---|---|---|---|
| Over the release's `federated` | 0.70 | 0.783 (0.761) | no |
| The same, keyless | 0.85 | 0.897 | no |
| Over `local-only`, worst chain | 1.05 | 1.25 (1.30); one chain is above | no |
| The same, worst decile of stores | 1.15 | 1.63 (1.60); two chains are above | no |
| Over `centralized`: mean, worst | 1.2, 2 | 1.29, 3.17 (1.24, 2.70) | no |
| `centralized` over the release's; worst over `local-only` | 1, 1.05 | 1.08 (1.10), 0.80 | no; yes |
| Standard seven over the release's | 0.95 | 1.45 (1.37) | no |
| 2-day delay over `centralized`, at `c17b903` on chains from 1000 | 1.4 | 1.08 | yes |
| 2-day delay over `local-only`, likewise | 0.6 | 0.65 | no |
| Month six over `centralized`, one seed | 1.5 | 1.96 (1.12, against an earlier `centralized`) | no |
| Small chains over `local-only`, median | 1.05 | 0.96 | yes |
| Secure aggregation at ε = 0.1, six chains, at `c17b903` | 0.8 | 1.11 | no |
| Named constants; lines of `learning/` | 80; 5,172 | 79; 4,399 | yes, but some literals are unnamed |
| A decision over river's | 0.5 | 0.20, or 0.29 with a key and eligibility; an earlier run gave 0.32 and 0.61 | yes without a key |
| An estimate for 120,000 stores and 600 offers | 2 s | At most 0.98 s warm, 3.4 s cold | warm only |
| One faulty store; 1% of them, on launch-day | +2%; +15% | +0.7% ± 1.0%; +10% ± 1% | yes |
| The same on similar-stores | +2%; +15% | +1.9% ± 0.8%; +32% ± 5% | at the limit; no |
| Halving the simulator's step, 14 tuning chains | 2% | 1.5% ± 2.4% | within the noise |
| 48 chains on 32 cores, at `c17b903` | 5 minutes | 3 min 46 s on 29 cores | yes |

| Serving | Target | Measured | Met |
|---|---|---|---|
| One replica destroyed, another restarted | 10 s | 2.9 to 8.7 s | yes |
| One clock 60 days wrong | Serving | In 3.1 to 4.2 s | yes |
| Slow leader, p50 | 1.5x | 1.05 to 1.2x | yes |
| Every fsync slow | 400/s | 418 and 421/s at about 600 ms; 217 to 281/s on slightly slower disks | narrowly |
| Power loss of all replicas | 5 s | 4.1 to 4.3 s over three sites | yes |
| Storm p99 | 1.0 s | 0.91 to 0.95 s | yes |
| The same, and the leader loses power | 1.8 s | 1.57 to 1.62 s | yes |
| A recall reaches 12,000; 120,000 stores | 2 s; 10 s | 0.45 s; 6.5 s | yes |
| A recall behind a firewall that drops packets silently | 2 s | Up to 114 s in the first ten minutes | no |
| Idle traffic | 0.4 MB | 0.31 MB | yes |
| Share of the empty handler | 75% | 51% to 66%, median 56% | no |
| Goodput | 25,000/s, or the generator's 23,000 to 24,500 | 16,150/s; the release has 15,310 | no |
| Ten times capacity, of the goodput in the same round | 80% | 91% on a quiet host; 52% and 119% on a loaded one | on a quiet host |

docs/performance.md has the commands. The recall of 120,000 stores was measured before the changes
in "Core time and admission" of storm-throughput.md.

## What the fresh chains showed

On chains 1000 to 1047, `c17b903` had 0.739 of the release's regret and three chains above `local-only`, by up to 1.89. Chains below
1000 with the same effects led to [the changes for niches and outages](niches-and-outages.md). On the next block those changes, with
the checks on faulty stores, gain nothing in the mean or in the worst case. The same learner differs between the two blocks by more
than the two learners differ on one, and `centralized` even more: 0.86 and 1.10 of the release's. Both blocks are now used.

Month six got worse, from 0.39 to 0.50 of `local-only`. The likely cause, which was not checked, is that more monitoring spends the
customers sooner: the demand gives a customer's budget no price.

The simulator charged a store for a download every 5 s while the chain waited for its first checkout, which gave up to 29 MB a
day. It now counts within the client's token bucket: 1.4 to 1.5 MB on two chains. It still delivers views at that interval, which
is nearer to held downloads than to polling.

The hour-long run of 12,000 stores (docs/demo.md) had 1.07 times the simulator's regret and a backlog of 1,374 stores, so it meets
both targets. An earlier one missed the backlog, because its outage began before the first view.
