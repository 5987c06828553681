# The budget alert misses a spent pilot

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** With half of the stores not installed and all others spent, `fedbandit_budget_left_ratio` was 0.57, and the alert needs under 0.25.
- **Cause:** The ratio includes the stores that the forecast leaves out.
- **Fix:** The ratio covers the same stores as the forecast, or all stores if none can spend.
- **Test:** `test_spent_pilot_is_below_the_threshold_of_the_budget_alert`, `test_forecast_leaves_out_a_store_that_cannot_spend`.
- **Cost:** `left_fraction` now changes when stores connect. The counts by range still cover all stores.
