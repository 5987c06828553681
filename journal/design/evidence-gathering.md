# Gathering evidence: value of information against a rotating panel

## The problem

The chain learns only from shared decisions, which must not depend on a store's private outcomes. The product assigns them
by lottery, as probes and a survey, in the amounts that their value of information calls for. The alternative is a panel
of stores that decide from the view and their own noised runs, and upload all of those. Its decisions should cost little
more than private ones, and it needs no theory of demand. An untuned prototype on the release cut regret by 19% (1.72 to
1.39 times `centralized`, chains 0 to 23), but it let every checkout contribute, and its uploads took no time.

## Result

The product's way stays. Geometric means of regret over `federated`'s, on 16 random chains that the panel was not tuned
on, at commit b713095, ε = 1, one seed, with private decisions simulated for 300 stores. ± is the standard error of the
logarithm over the chains.

| Evidence | Regret | Range | Shared decisions | Uploads per store |
|---|---|---|---|---|
| Probes and survey | 1 | | 2.4% | 10.5 |
| Panel | 1.16 ± 0.06 | 0.66 to 1.57 | 2.0% | 13.3 |
| Probes, survey and a panel of 3% | 1.04 ± 0.03 | 0.82 to 1.32 | 2.9% | 14.7 |

    python -m experiments.rotating_panel WORKLOAD.npz... \
        --variants default demand_count=2,share=0.03,slot_exponent=18,exploration=1.5,repeat_weight=0

The chains are 4, 10, 18, 20, 21, 22, 24, 27, 28, 31, 33, 34, 39, 40, 41 and 43. The panel won on 10 (0.66) and 43 (0.77),
and had 1.35 to 1.57 on four of the six chains of 300 stores. The comparison favours the product in one way: it and the
estimator were tuned on these chains for far longer than the panel's 18 variants. It favours the panel in another: no
chain has faulty stores.

## The panel as built

- A public lottery puts a store on the panel for one slot. It keeps a second learner state, which holds only its noised
  runs, each weighted by its sampling variance over that plus the noise's.
- A plan has up to 8 runs, each of the offer with the highest index in that state. A random factor, scaled by the error
  of the offer's mean, makes stores with the same view try different offers.
- The per-customer filter, the keyless budget, one upload in ten minutes, latency, lost replies and outages apply as in
  `federated`. Other checkouts are private.
- Two protections are off. A panel store may share more than 10% of its decisions. Its rows have full trust, because the
  lottery cannot verify an offer that the store chose, so **the bounds on faulty stores do not hold**.
- Simplifications: the random factor and the noise weight read the coordinator's latest fit, not the store's view. Views
  still mark the error that probes would remove as pending, even without probes. Delayed redemptions were not measured,
  and secure aggregation is not supported.

## Tuning

Chains 3, 9, 15, 16, 45 and 46, one seed, on the learner of commit c6ad4c7. `demand_count` is 0 for the panel alone, 1 with
the probes, and 2 with the survey too, which carries the monitoring. A slot exponent of 16 is 18 hours, and 20 is 12 days.

| demand_count | share | slot_exponent | run_scale | exploration | repeat_weight | Regret |
|---|---|---|---|---|---|---|
| 0 | 0.1 | 16 | 1 | 1.5 | 0 | 1.53 ± 0.25 |
| 0 | 0.1 | 13 | 1 | 1.5 | 0 | 1.37 ± 0.14 |
| 0 | 0.03 | 18 | 1 | 1.5 | 0 | 1.44 ± 0.15 |
| 0 | 0.25 | 18 | 0.5 | 1.5 | 0 | 1.58 ± 0.24 |
| 0 | 0.1 | 18 | 1 | 3 | 0 | 1.22 ± 0.08 |
| 0 | 0.1 | 18 | 0.5 | 2.5 | 0.2 | 1.15 ± 0.08 |
| 0 | 0.1 | 18 | 0.5 | 5 | 0.2 | 1.24 ± 0.07 |
| 0 | 0.03 | 18 | 0.5 | 3 | 0.2 | 1.21 ± 0.05 |
| **0** | **0.1** | **20** | **0.5** | **3** | **0.2** | **1.13 ± 0.08** |
| 1 | 0.1 | 16 | 1 | 1.5 | 0 | 1.30 ± 0.19 |
| 1 | 0.1 | 16 | 1 | 1.5 | 1 | 1.25 ± 0.15 |
| 1 | 0.03 | 16 | 1 | 1.5 | 0 | 1.26 ± 0.13 |
| 1 | 0.1 | 18 | 1 | 1.5 | 0 | 1.26 ± 0.15 |
| 1 | 0.1 | 16 | 0.5 | 1.5 | 0 | 1.17 ± 0.07 |
| 2 | 0.1 | 16 | 1 | 1.5 | 0 | 1.15 ± 0.10 |
| 2 | 0.03 | 16 | 1 | 1.5 | 0 | 1.10 ± 0.08 |
| **2** | **0.03** | **18** | **0.5** | **1.5** | **0** | **1.06 ± 0.06** |
| 2 | 0.01 | 18 | 1 | 1.5 | 0 | 1.08 ± 0.06 |

Most differences between rows are within the error. No variant was below 1.

## What failed

- **Panel decisions are not nearly as good as private ones.** On chain 16 (store types, niches, 70,000 checkouts a day)
  shared decisions cost 96 per store, against 20 for the product. A store's raw history soon knows its own best offer,
  and the noised history has to find it again. Each rotation repeats that: with the probes, slots of 18 hours cost 144
  and slots of 3 days 90.
- **The panel watches only the offers that it serves.** On chain 45 (jumps, cycles) four variants with an `exploration`
  of 1.5 had 2.2 to 4.8 times the regret, and five with 2.5 to 5 had 1.1 to 1.5. That is undirected probing, so the best
  panel moves towards the product's design.
- **A store's later runs of an offer are selected by its earlier ones.** Stores repeat what works for them, and the
  estimator takes each row as a random store. Counting repeats in full for the means gave 2.40 against 1.66 on chain 16,
  but 1.35 against 2.94 on chain 45, where the repeats are the recent evidence. No weight is right for both. Subtracting
  each store's predicted deviation, which its public history gives, would be the real correction; it was not built.
- **A fixed share does not fit all sizes.** 10% of 300 stores is 30, and the product asks such chains for more.
