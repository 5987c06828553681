# K59: an unquoted `1,80` in a short row (open), and an obscure error

Found by an independent tester (a model) of the operator's tools. Such a row gave the value 1 and put 80 into the next
column. `force-start` on an aggregator failed with a decoding error.

**Cause.** The row has the header's length. The aggregator's snapshot was decoded as a coordinator's.

**Fix.** The error now says that an aggregator has no forced start. The row has no fix: under
`offer_id,name,value,outcome_window_s`, `tea,Tea,1,80` is byte for byte the valid row of a value of 1 and a window of 80
s.

**Test.** `test_forced_start_of_an_aggregator_names_the_cause`, and the expected failure
`test_unquoted_decimal_comma_in_a_short_row_is_not_misread`.

**Cost.** None.
