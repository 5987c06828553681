# Importing an export moves stores

**Found by:** an independent tester (a model) of the reports.

**How it showed:** `stores list --format csv` writes the segment `+24h` as `'+24h`. Importing that file created a new segment.

**Cause:** Only key columns refused the marker for text.

**Fix:** Every identifier and, after a second tester's find, every name refuses an apostrophe before a formula's first character. `'t Zand` stays a valid segment.

**Test:** `test_escaped_segment_of_an_export_is_refused`.

**Cost:** The apostrophes must be removed from such an export before its import.
