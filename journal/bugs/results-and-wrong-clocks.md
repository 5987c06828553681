# Recorded results under wrong clocks, restores and time zones

An independent tester (a model) read the recorded results and the time correction together, and found these.

| Trigger | Result | Fix |
|---|---|---|
| A clock a year ahead for one run of the estimator, or an outage of 60 days | The last 60 days became final, and ignored all late redemptions | `Results.gap_ms` is the longest recent step of the recording. After one of over 14 days, nothing becomes final for 14 days |
| A restore after `time correct`, with a backup, a copy of the settings or a recorded change from the wrong time | Future days replaced the real ones, and the recording stopped until that date | Logged time keeps the time of its last correction. Each source from before it is cut there |
| A day under a clock that was ahead, then `time correct` | The day listed the offers of the right date, which no store had served | The runs after the gap move back with the time |
| A step back into a period | The period lost its rates, which evicted rows cannot restore. The period from 0.3.0 can span months | It keeps them. Bases are matched by offer ID, because the cut can remove offers |
| A restore of a backup with rows that were evicted later | More rows counted as late evidence, and a day's 5% became the 31% of earlier days | A higher row count counts only while the period's newest rows are present |
| `offers rank` for a week outside UTC | The previous week's flyer was ranked first | A day counts for an offer only if it served the offer within the dates |
| A new value, or an ID that is used again for another product | Mean value times mean rate gave 0.89 per checkout for days of 0.31 and 0.11 | Values weigh by redemptions, in each scope |
| A later `--end` while no offer is served | A second campaign began | The last period follows the catalogue's dates |

## Rejected

- Adding the gap to each period's `final_ms`. A step back would have to undo it, or a year's error would block the archive of
  retired offers for a year.
- Reading the correction's time from its number, which is at least that time in seconds. It is too high after a mistaken
  step forward.
- Cutting an old copy at the newest copy's time. The two then tie, and the first one merged wins.
