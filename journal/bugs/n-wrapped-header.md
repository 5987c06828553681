# A title with a line break rejects a CSV file

**Found by:** an independent tester (a model) of the reports.

**How it showed:** `offers check` said that the header lacks `offer_id`.

**Cause:** The search for the header parsed lines, not records.

**Fix:** It parses the record that starts at each line.

**Test:** `test_titles_may_contain_line_breaks`.

**Cost:** The search reads up to 60 lines for each candidate, instead of one.
