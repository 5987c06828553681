# Importing an export moves stores

**Found by:** an independent tester (a model) of the reports.

**How it showed:** `stores list --format csv` writes the segment `+24h` as `'+24h`. Importing that file created a new segment.

**Cause:** Only key columns refused the marker for text.

**Fix:** Every identifier refuses an apostrophe before a formula's first character. `'t Zand` stays a valid segment.

**Test:** `test_escaped_segment_of_an_export_is_refused`.
