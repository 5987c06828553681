# K48: A repeated import kept a truncated store.toml

Found by an independent tester (a model) of the operator's tools. The disk filled during `stores import`, and the repeat
took a partial file as complete.

**Cause.** The files were written in place.

**Fix.** Each is written to a temporary file and renamed.

**Test.** `tests/admin/test_deployment_files.py`: `test_failed_write_leaves_no_truncated_store_file`.

**Cost.** One rename per file.
