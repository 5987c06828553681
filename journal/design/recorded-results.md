# Recorded results

## Problem

Reports computed the past from today's catalogue, stores and rows. Independent testers (models) found five results of
that (K302 to K305, K240): the offer that ended last was the winner, a paused offer doubled the gain, the next campaign
hid the last one, one new segment moved ended offers from 25% to 14%, and an exclusion after an eviction was ignored
silently. Eight earlier fixes had each added a case to `is_outdated`.

## Design

- **Terms.** Before every change, the state machine appends what was served since the last one: runs of offer, value,
  segments and pause, with the store counts. A period is one UTC day of one campaign with one set of segments.
- **Rates.** The estimator process fits one period at a time, from rows up to its end, and logs one table: each offer's
  mean over its own served time, by segment and chain-wide, and the gain at each instant's set of offers.
- **Late evidence.** Each offer's rates have a basis: counts of the rows dated up to its last served time, and the last
  seal among them. Only growth, or an exclusion that hits its rows, causes a new fit. An eviction can only lower them.
  If rows have been both evicted and added, the narrower interval wins.
- **Reports** are time-weighted means of periods, and read nothing else. Only the present uses the catalogue.
- **Restores.** The copy of the settings carries the newest periods. A period names offers by ID, because numbers last
  only for an epoch.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Source of a day's rates | A fit of that day | Saving the live model at midnight costs nothing, but a coupon with a 7-day window would keep its censored rate for ever. One smoothed fit for all days is K305 again |
| Period boundaries | Days, with runs inside | A period for each change of terms needs no runs, but 600 offers that end at different minutes would make 600 fits a day |
| Sign of late evidence | Counts and a seal time that only grow | A checksum of the rows also changes with an eviction, and would replace good rates by poorer ones. Making a period final at its first eviction would ignore every late redemption in a chain whose table is always full |
| A campaign's winner | Value per checkout while served; no rank if paused for longer than served | Value per checkout of the whole campaign fixes K303, but lets a poor offer win by running longest, which is K302 |
| A store's move | Rows stay in the segment of their merge | Following the store, as the live model does, rewrites a finished campaign |
| Age limit | Counted in recorded days | By the clock, one wrong date would erase a year |

## What failed

- The first rule for making a period final waited until the estimator had no backlog. A large chain with long windows
  always has one, so nothing would have become final, and no retired offer could have left. A backlog now adds 30 days.
- Two old tests required ended offers to follow moves between segments, and two to get rates in a new segment. They
  stated the bug, and now state the opposite.

## Measurements

`python -m benchmarks.recorded_results`, with 120,000 stores and 600 offers: a day takes 81 kB with 8 segments and 157 kB
with 256, of which 45 kB go when it becomes final. As plain 16-bit floats, the rates of 256 segments took 1.7 MB.
With 150 real stores whose level falls by a quarter each day, two ended offers stayed at 26.8% and 30.2% (true: 25% and
30%) when a new segment was enrolled. In 0.3.0 they fell to 14.4% and 18.0%.

## Definitions and refits as built

| Item | Meaning |
|---|---|
| Campaign | `offers set-campaign` begins the next one with another `--start`, or with another `--end` after the last has passed |
| Rate | The mean over the offer's served time, without days on which it had no evidence yet. Days weigh by duration, not by traffic |
| `value` | The mean per redemption, if it changed |
| Rank | By value per checkout while served. An offer that was paused for longer than it was served has none |
| An offer with `tags` or `store_ids` | Its rate is that of the stores that serve it. Its rank and the gain count it by their share of each segment, as if different offers' stores were independent |
| An offer with local dates | It counts as served from its start in the chain's easternmost time zone to its end in the westernmost |
| Gain | Each segment's leader against a random one of the offers that were served at the same time. An offer without evidence counts by its prior. A holdout measures the real gain |
| `increment_count`, `decision_count` | With a selection, of the evidence dated within it, including runs that outlasted the offer. Otherwise the offer's totals |

| Event | Effect on a finished day |
|---|---|
| A pause, retirement, new value, new segment, move of a store, new campaign or failover | None |
| A late upload or redemption, up to 60 days after the day's longest outcome window | The day is fitted again. Later days of the same offers use that evidence too. If the evidence table has evicted rows of the offer, the new rate counts only if its interval is narrower |
| `stores exclude` or `include`, in the same time | The rates that used the store's evidence are fitted again, if half of their rows remain. Otherwise they stay, with `ignores_exclusions` |
| An outage or a wrong clock that skips over 14 days | No day stops accepting late evidence for the next 14 days. `time correct` moves what was served after the jump back with the time |
| A restore | The backup has the results, and each replica's copy of the settings has the newest 16 MiB. With neither, the days after the backup are recorded under its catalogue, from the resent increments |

Fits take at most a tenth of the estimator's time, and the running day lags by up to ten minutes.

| Kept | For |
|---|---|
| Gains | 2,000 periods. A period is a day, and ends early with a new campaign or set of segments |
| Offers' chain-wide rates | 371 recorded days, within 64 MiB |
| Offers' rates by segment | The same, within another 64 MiB |
| A retired offer's evidence and its own rows in `/admin/v2/totals` | 90 days, and while late evidence can change its results; at most 20,000 offers |

Its totals then join the record with an empty `offer_id`. Uploads that name it still count exactly once.

Export what you need for longer. A campaign whose first days have expired shows the remaining ones, with their dates. A
report has at most 1,000,000 rows; above that, select a segment, the chain or fewer days.
