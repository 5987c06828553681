# Daily rates omitted the weekly cycle

- **Found by** an independent tester (a model), in one process: 1.3 and 0.65 times the truth.
- **Cause.** A recorded day had the walks' rate, from which the cycles are removed.
- **Fix.** It is multiplied by the cycles' mean in its span, over that of the same hours on all days of the week.
- **Test.** `test_rate_of_a_past_day_has_the_weekly_cycle`.
