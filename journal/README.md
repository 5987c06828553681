# Journal

One file per design decision, with what was tried and what failed. Figures are those of the commit that each entry names;
`docs/` has the current ones.

`design/` has the decisions, which are listed below. Each file in `bugs/` describes one bug or a few related ones: who found it,
its symptom, cause, fix and test. Search for a number, such as `K76`, to find its file.

[Leads](open-leads.md) lists suspected bugs that nobody has reproduced.

## Learner

- [Where the time goes in the campaign of 12,000 stores](design/campaign-time.md)
- [Campaigns with many short-lived offers](design/campaigns.md)
- [Niches against faulty stores, and the remaining wrong estimates](design/niches-and-wrong-estimates.md)
- [A budget for niches that faulty stores could explain](design/false-niches.md)
- [Pacing a store's quota](design/pacing.md)
- [Late reports in the chain's estimator](design/chain-delays.md)
- [A demand for late evidence](design/late-demand.md)
- [The store's learner](design/store-learner.md)
- [Probes in rounds](design/demand-rounds.md)
- [A regret budget for shared decisions](design/regret-budget.md)
- [Pooled noise, and other ways to spend ε](design/privacy-alternatives.md)
- [Real stores against the simulator over weeks](design/fleet-agreement.md)
- [Match levels](design/match-levels.md)
- [An independent check of the chain's estimator](design/estimator-check.md)
- [The frozen centralized learner](design/centralized-frozen.md)
- [The research loop](design/research-loop.md)
- [The launch on real stores](design/launch-on-real-stores.md)
- [The waits of a launch](design/launch-waits.md)
- [One model and a per-customer budget](design/learner.md)
- [Gathering evidence: value of information against a rotating panel](design/evidence-gathering.md)
- [What each part of the learner gains by itself](design/ablations.md)
- [Niches, outages, and an automatic tuning](design/niches-and-outages.md)
- [The index and the decision path](design/index.md)
- [Decision time](design/decision-time.md)
- [The centralized learner and the engine](design/centralized.md)
- [The comparators](design/comparators.md)
- [Simulated customers](design/customer-model.md)
- [The client against the simulator](design/client-conformance.md)
- [Faulty stores](design/faulty-stores.md)
- [Bounding the evidence table and the view](design/evidence-table.md)
- [The simulator's CPU time](design/simulator-speed.md)
- [Targets of 0.2.0, met and missed](design/targets.md)

## The learner of 0.1.0

- [Baseline](design/baseline.md)
- [The chain's estimator](design/estimator.md)
- [What stores share, and when](design/sharing.md)
- [The launch, daily steps and rare downloads](design/launch.md)
- [Shifts, new offers and the budget after the launch](design/shifts.md)
- [Drift at the store](design/store-drift.md)
- [Many segments, traffic, factors and zeros](design/store-structure.md)
- [Never more than 5% above a store alone](design/never-worse.md)
- [When the view is wrong for a store](design/wrong-views.md)

## Privacy

- [The per-customer filter](design/customer-filter.md)
- [Keeping outcomes out of everything that a store sends](design/client-non-interference.md)
- [Noise mechanism](design/noise-mechanism.md)
- [Timing channels](design/timing-channels.md)
- [Secure aggregation](design/secure-aggregation.md)
- [Independent privacy review](design/privacy-review.md)

## Replication and serving

- [What happens beyond each size limit](design/size-limits.md)
- [Withdrawals, and catalogues that share their offers](design/withdrawals.md)
- [Where the time goes in a storm and in a recall of 120,000 stores](design/storm-time.md)
- [A columnar core, and its stalls](design/columnar-core.md)
- [The core's memory, and a new leader's first seconds](design/core-memory.md)
- [Where a storm's requests wait](design/storm-latency.md)
- [Heartbeats for queued requests, and admission by the TLS thread's lag](design/queue-heartbeats.md)
- [Gateways](design/gateways.md)
- [Recovering from an overload](design/overload-recovery.md)
- [The lifecycle test](design/lifecycle-test.md)
- [An independent check of the promises](design/promise-check.md)
- [Rolling upgrades, and growth from one replica](design/rolling-upgrades.md)
- [A view's sections and patches](design/view-sections.md)
- [Limits on commands](design/command-limits.md)
- [The report process](design/report-process.md)
- [The archive of retired offers](design/offer-archive.md)
- [Correcting logged time](design/time-correction.md)
- [What stays of old releases](design/old-releases.md)
- [The log in etcd](design/etcd-log.md)
- [etcd's versions](design/etcd-versions.md)
- [Start rules](design/start-rules.md)
- [Fencing: a second fault with three replicas](design/fencing.md)
- [Slow disks, failover and restart time](design/slow-disks.md)
- [Group commit and exactly-once application](design/group-commit.md)
- [Logged time](design/logged-time.md)
- [Held downloads](design/held-downloads.md)
- [Hedged requests](design/hedged-requests.md)
- [The storm benchmark, and the first bottleneck that it found](design/storm-benchmark.md)
- [Storm throughput](design/storm-throughput.md)
- [Where the time goes in a storm and in a recall of 120,000 stores](design/storm-time.md)
- [Heartbeats for queued requests, and admission by the TLS thread's lag](design/queue-heartbeats.md)
- [Fast restores and bounded state](design/restores.md)
- [Fault testing](design/fault-testing.md)

## Stores and operators

- [One list of a change's consequences](design/change-consequences.md)
- [The zone in which a page shows a date](design/dates-on-pages.md)
- [Two histories of one epoch](design/forked-histories.md)
- [Every secret, and who can read it](design/secrets.md)
- [Workbooks, settings forms and the pages of the stores](design/console-pages.md)
- [Holdouts on the pages, and results over time](design/holdouts-and-trends.md)
- [Recorded results](design/recorded-results.md)
- [Budgets in force](design/budgets-in-force.md)
- [A store's event journal](design/event-journal.md)
- [Exact bills](design/exact-bills.md)
- [Disk writes of a store and its terminals](design/store-disk-writes.md)
- [A store's clock, disk, resolver and process](design/store-faults.md)
- [The memory and CPU time of one store process](design/store-process-cost.md)
- [Coupon codes, receipts and the light client](design/coupon-codes.md)
- [Admin commands: crash safety, restores and the store path](design/admin-commands.md)
- [Reading spreadsheets without guessing](design/csv-import.md)
- [Decoding workbooks without a loader](design/workbook-decoding.md)
- [Tags, local dates, payloads and totals](design/flyers.md)
- [Caps on prints and redemptions](design/caps.md)
- [Both bounds of a cap](design/cap-accounting.md)
- [Users, sessions and the audit trail](design/users-and-audit.md)
- [The dashboard's numbers](design/dashboard.md)
- [Measuring regret with real store processes](design/demo-fleet.md)
- [A first deployment from the docs alone](design/new-user-trial.md)
- [Design review](design/design-review.md)
