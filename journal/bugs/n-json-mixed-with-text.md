# `--json -` does not parse

**Found by:** an independent tester (a model) of the reports.

**How it showed:** Tables and JSON shared standard output.

**Cause:** Only `audit` omitted its text.

**Fix:** The option sends every command's text to standard error.

**Test:** `test_standard_output_holds_only_the_json`.

**Cost:** With `--json -`, the tables go to standard error.
