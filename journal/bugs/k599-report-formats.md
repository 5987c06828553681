# K599: UTC labelled as local, and a value with 12 decimals

- **Found by** an independent tester (a model).
- **Cause.** The reports formatted times in the marker zone `local`, whose offset is 0, and a mean value with the function for entered amounts.
- **Fix.** They print UTC under `local`. A value with more than nine digits is a mean, and is rounded, on the dashboard too.
- **Tests.** `test_mean_value_is_rounded_unless_it_is_an_entered_amount`, and the campaigns' table in `tests/admin/test_dashboard.py`.
