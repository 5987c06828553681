# Imports took headers and separator lines for stores, and misread two ambiguous values

- **Found by** an independent tester (a model) of the operator's tools.
- **Tests.** The six in `test_readers.py` from `test_repeated_header_or_separator_line_is_no_store` on.
- **Cost.** Reading 500,000 stores takes about a quarter more CPU time.

| Input | Symptom | Cause | Fix |
|---|---|---|---|
| Two concatenated files | The store `store_id` | A repeated header had to be identical, without a byte order mark | It is recognized like the first, and refused if its titles differ |
| `--------,-------` | The store `--------` | No check | Skipped |
| Every line starts with `;` | Every store again, as `;s0` | Only the header's end was checked | Refused |
| One row ends with `;;` | The segment `city;;` | Only a final period was ignored | Read as `city`, with a warning. A second tester found that the more frequent spelling must not win |
| `27-Mar-14` with `--date-order ymd` | The year 2014 | A month's name overrode the option | Refused |
| `offers revalue tea 1,250` | The value 1250 | An argument's comma always grouped thousands | Refused |
