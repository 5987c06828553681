# Journal

One file per design decision, with what was tried and what failed. Figures are those of the commit that each entry names;
`docs/` has the current ones.

The files named `k*`, `t*` and `n-*`, which are not listed here, each describe one bug or a few related ones: who found it, its symptom, cause, fix and test.
`k` and a number is a known bug of the product, `t` and a number one of the tests, and `n-` one found later. Search for a number, such as `K76`, to find its file.

[Leads](open-leads.md) lists suspected bugs that nobody has reproduced.

## Learner

- [One model and a per-customer budget](learner.md)
- [Gathering evidence: value of information against a rotating panel](evidence-gathering.md)
- [What each part of the learner gains by itself](ablations.md)
- [Niches, outages, and an automatic tuning](niches-and-outages.md)
- [The index and the decision path](index.md)
- [Decision time](decision-time.md)
- [The centralized learner and the engine](centralized.md)
- [The comparators](comparators.md)
- [Simulated customers](customer-model.md)
- [The client against the simulator](client-conformance.md)
- [Faulty stores](faulty-stores.md)
- [Bounding the evidence table and the view](evidence-table.md)
- [The simulator's CPU time](simulator-speed.md)
- [Targets of 0.2.0, met and missed](targets.md)

## The learner of 0.1.0

- [Baseline](baseline.md)
- [The chain's estimator](estimator.md)
- [What stores share, and when](sharing.md)
- [The launch, daily steps and rare downloads](launch.md)
- [Shifts, new offers and the budget after the launch](shifts.md)
- [Drift at the store](store-drift.md)
- [Many segments, traffic, factors and zeros](store-structure.md)
- [Never more than 5% above a store alone](never-worse.md)
- [When the view is wrong for a store](wrong-views.md)

## Privacy

- [The per-customer filter](customer-filter.md)
- [Keeping outcomes out of everything that a store sends](client-non-interference.md)
- [Noise mechanism](noise-mechanism.md)
- [Timing channels](timing-channels.md)
- [Secure aggregation](secure-aggregation.md)
- [Independent privacy review](privacy-review.md)

## Replication and serving

- [The log in etcd](etcd-log.md)
- [etcd's versions](etcd-versions.md)
- [Start rules](start-rules.md)
- [Fencing: a second fault with three replicas](fencing.md)
- [Slow disks, failover and restart time](slow-disks.md)
- [Group commit and exactly-once application](group-commit.md)
- [Logged time](logged-time.md)
- [Held downloads](held-downloads.md)
- [Hedged requests](hedged-requests.md)
- [The storm benchmark, and the first bottleneck that it found](storm-benchmark.md)
- [Storm throughput](storm-throughput.md)
- [Fast restores and bounded state](restores.md)
- [Fault testing](fault-testing.md)

## Stores and operators

- [A store's clock, disk, resolver and process](store-faults.md)
- [The memory and CPU time of one store process](store-process-cost.md)
- [Coupon codes, receipts and the light client](coupon-codes.md)
- [Admin commands: crash safety, restores and the store path](admin-commands.md)
- [Reading spreadsheets without guessing](csv-import.md)
- [The dashboard's numbers](dashboard.md)
- [Measuring regret with real store processes](demo-fleet.md)
- [A first deployment from the docs alone](new-user-trial.md)
- [Design review](design-review.md)
