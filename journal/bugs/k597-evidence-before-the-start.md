# K597: evidence was dated before its offer's start

- **Found by** an independent tester (a model), in a chain of 24 stores.
- **Cause.** A row's time is clipped to its panel's honest range, which can end before the offer began.
- **Fix.** Clipping moves no row across the start of its offer's run, in either direction.
- **Test.** `test_no_row_is_dated_before_the_start_of_its_offer`.
