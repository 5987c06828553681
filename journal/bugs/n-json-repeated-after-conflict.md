# `stores import --json -` printed several documents

- **Found by** an independent tester (a model) of the operator's tools. After a concurrent change, the output did not parse.
- **Cause.** Each attempt wrote its plan.
- **Fix.** The command writes the applied plan at its end.
- **Test.** `test_store_import_that_is_planned_again_prints_one_json_document`.
- **Cost.** A failed import writes no JSON.
