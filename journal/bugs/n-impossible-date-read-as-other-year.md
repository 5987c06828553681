# An impossible date was read as another year

Found by an independent tester (a model) of the operator's tools. `31/04/27` became April 2031, and turned the file's
`15/05/27` into May 2015.

**Cause.** The only reading that the calendar allows counted as proof of the file's order.

**Fix.** Only the month and the number of digits exclude an order. A day beyond the month's end is an error.

**Test.** `tests/spreadsheets/test_readers.py`: `test_impossible_date_is_not_read_in_another_order`,
`test_date_is_read_as_written_or_refused`.

**Cost.** A day-first date with a two-digit year above 31, such as `15/05/32`, now needs `--date-order`, as `15/05/27`
does.
