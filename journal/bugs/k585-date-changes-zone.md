# K585: a retyped date changed its time zone

- **Found by** an independent tester (a model), in Chromium.
- **How it showed.** The form reopened with the zone UTC, so a retyped `local` or Berlin end became a UTC one. A Berlin start on 1 March was shown as
  28 February, 23:00 UTC. Changing only the zone did nothing.
- **Cause.** The catalogue stores instants. The zone was an option of the parser, unrelated to the dates that the form showed.
- **Fix.** [A form shows and reads its dates in one zone](../design/dates-on-pages.md). Lists, differences and the flyer's preview name the zone of each date.
- **Test.** `tests/console/test_dates.py`, and the last three tests of `test_browser_edits.py`.
- **Cost.** If the zone is unknown, editing a date takes one more field. A page with dates counts the stores' zones: 0.7 ms for 3,000 stores, and 19 ms for 120,000.
