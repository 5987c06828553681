# N701 to N709: gaps in the fixes of flyers and forms

- **Found by** an independent tester (a model), who followed each refusal's remedy for several weeks.

| | How it showed | Cause | Fix |
|---|---|---|---|
| N701 | Last week's file ended an offer that was continued as advised | A row with the same start counted as a deliberate end | Not if that end has passed, and the row has other differences or the whole file has ended |
| N702, N703 | `--retire-missing` with another week's file retired the running offers | An extended offer counted as started now, and unchanged rows were ignored | The whole file must serve something now, and start an offer if it schedules one |
| N704 | A workbook's date that displayed `local` or `Z` was read in another zone | A date format's literals were dropped | A displayed zone is read, and an abbreviation refused |
| N705 | An end at 23:59:59 opened in UTC | Any seconds meant "now" | A minute's last second is a typed time |
| N706 | A form that returned moved its dates twice | It showed the new dates in the old zone, under the new zone's name | It keeps the typed dates as edits |
| N708 | Emptied time zones stopped a local offer | Only segments and tags were compared | It needs confirmation |
| N709 | The remedy for renaming a segment of one store was circular | A fixed text | It names that case |

- **Tests.** `tests/coordinator/test_consequences.py`, `tests/console/test_dates.py` and `test_date_has_the_zone_that_its_format_displays`.
- **Open: N707.** A form infers a date's zone, and takes 21:00 in Los Angeles for midnight in New York. A fix must store the zone. It has an expected failure.
