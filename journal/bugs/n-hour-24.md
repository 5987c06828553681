# `24:00` ended an offer a day early on Python 3.14

- **Found by** an independent tester (a model) of the operator's tools. The agent stopped serving the offer at once.
- **Cause.** That version's `time.fromisoformat` returns 00:00, where earlier ones raise.
- **Fix.** The parser refuses the hour itself.
- **Test.** `test_invalid_rows_are_refused`.
- **Cost.** None.
