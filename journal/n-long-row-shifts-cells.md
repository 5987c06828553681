# An unquoted comma changes a store's segment

**Found by:** an independent tester (a model) of the reports.

**How it showed:** `1,High St, Leeds,city,` enrolled the store in `Leeds`.

**Cause:** A surplus cell was refused only if it had text.

**Fix:** A row that is longer than the header and than another row is refused, unless the last column is required. A file whose rows are all equally long cannot be told from one with trailing delimiters.

**Test:** `test_unquoted_comma_before_empty_cells_is_refused`.
