# K596: "per checkout" and the gain ignored eligibility

- **Found by** an independent tester (a model): 6.0 per checkout where no policy earns over 1.36.
- **Cause.** The fitted eligible share did not reach the reports.
- **Fix.** It multiplies the recorded served share, so no format changes. A random choice gives an offer its share over one plus its expected rivals, and not over all offers' shares,
  which overstated a rare offer by 15%. A value that is replaced within five minutes counts as mistyped, and takes its successor's.
- **Tests.** `test_value_per_checkout_and_gain_count_only_the_eligible_customers`, `test_value_that_is_corrected_within_seconds_changes_no_gain`.
