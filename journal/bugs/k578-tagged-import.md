# K578: an import passed its dry run, enrolled 11,108 of 12,000 stores, and failed

- **Found by** an independent tester (a model). Repeating it could never succeed.
- **Cause.** The limit on a chain's tags was checked part by part, and one store with many tags made all parts small.
- **Fix.** The plan checks the limits on tags and segments after each real part before any is sent. Parts follow the sum of tags.
- **Test.** `tests/admin/test_import_parts.py`.
- **Remains.** Over 250,000 new tags go in parts, because the API bounds the values that one request makes the core decode.
