# An unquoted comma changes a store's segment

**Found by:** an independent tester (a model) of the reports.

**How it showed:** `1,High St, Leeds,city,` enrolled the store in `Leeds`.

**Cause:** A surplus cell was refused only if it had text.

**Fix:** A row that is longer than the header and than another row is refused, unless the last column is required. A second tester used a file with one row, so a long row is also refused if a space follows only some of its delimiters.

**Open:** Without that space, equally long rows are byte for byte a valid file with trailing delimiters (`test_unquoted_comma_without_a_space_in_the_only_row_is_not_misread`).

**Test:** `test_unquoted_comma_before_empty_cells_is_refused`.

**Cost:** A file in which only some rows have a trailing delimiter is refused.
