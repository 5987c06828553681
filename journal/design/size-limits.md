# What happens beyond each size limit

K501 and K504 to K506 each came from a limit that silently dropped or skipped. This lists the limits, caches and queues of the coordinator and the aggregator.
It was made by reading the code. The last column names the test file that reaches the limit, where this review added or read one. [Caps](caps.md),
[restores](restores.md) and [gateways](gateways.md) describe their own, and the pages' limits only shorten what is shown.

## Refused before it is confirmed

| Limit | Value | Test |
|---|---|---|
| Stores, segments, gateways, users, offers, tags, and the catalogue's bytes | docs/limits.md | |
| An operator's request; its commas; a store's request | 32 MiB; 500,000; 128 KiB | |
| A report's rows, and the rates that a dashboard reads | 1,000,000; 3,000,000 | |
| Offers that only increments name, after a restore | 2,000, and 100 for a store. The store retries until the operator adds the offer | |
| Requests that wait for the core; holds of a worker | 4,000; its file limit. A 503, or a reply at once | |

## Split or deferred

| Limit | Value | Beyond it | Test |
|---|---|---|---|
| A log record | 1 MB | Fragments | |
| A batch for the aggregator | 2,000 increments, 20,000 rows | The next batch | `test_checkpoints` |
| A checkpoint's part | 2 MB, or one segment | The next batch. With the longest IDs, the largest request and reply fit | `test_checkpoints` |
| A replay's range; a page of deleted sequences | 500 kB; 1,000 stores | The next request | `test_restores` |
| A patch, and a model on a poor link | 1 to 32 kB | Parts | `test_partial_views` |
| An offer state | 560 bytes | Pages | `test_withdrawals` |
| A round's new patches; its checks of groups | 0.1 s; 0.05 s | The next round | `test_round_budget`, `test_hold_reports` |
| A period's runs | 20,000, or 8 MiB | The next period | `test_recorded_runs` |
| Renewals in a query; offers in a pass of the archive | 2,000; 4,000 | The next one | |
| Held masked uploads | 6,000 | A 202, and the store asks again | |
| Entries that wait for the report process | 32 MB | It gets a snapshot | |

## Costs only time or bytes

| Cache | Size | After an eviction | Test |
|---|---|---|---|
| Earlier catalogues | 32 MiB, and at least two | The store gets every limit, and then the whole catalogue | `test_hold_reports`, `test_withdrawals` |
| Patches and offer states | 32 MiB, and four times the current catalogues | They are built again | `test_hold_reports` |
| Checked groups of holds | 50,000 | They are checked again | |
| Changed stores by revision | 1,024 | Every hold ends, and readers scan all stores | `test_confirmations` |
| A link's shared ranges | 32 MiB | They are sent again | |

## Retention: old data goes, by age

| Data | Kept | What stays | Test |
|---|---|---|---|
| Rates | 371 days, within 64 MiB by segment and 64 MiB chain-wide | Gains, for 2,000 days | `test_results` |
| Runs | Until a period is final, within 128 MiB | Its rates. Later evidence is ignored | `test_recorded_runs` |
| Periods in a copy of the settings | 16 MiB | The backup has the older ones | |
| Evidence | 400,000 rows | The totals and the recorded rates | |
| The aggregator's batches | One to two intervals of 400,000 rows | The totals | `test_checkpoints` |
| Retired offers | 90 days, and 20,000 | Their sums | |
| An offer's earlier segments | 16 changes | The estimator reads older rows by the oldest | |
| Outcomes of commands; the audit trail; sessions | 1,000; 25,000; 10,000 | | |

## What still falls short

- Another set of segments begins a period, with a table of rates of its own. Sixty imports that each add a segment so take the space of sixty days, which matters once the 64 MiB are full.
- The retention of rates is silent. Only docs/results.md tells the operator to export them.
- The totals have a row for each segment and offer, in Python objects. With 256 segments and 30,000 offers that all had uploads, that is about 3 GB by arithmetic. It was not run.
- A backup that is older than the aggregator's batches recovers no evidence (K445). Retaining batches until a backup covers them would make K505 return for an operator without backups.
