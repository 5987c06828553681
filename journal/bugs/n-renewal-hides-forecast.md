# One renewing store hides the chain's budget forecast

**Found by:** an independent tester (a model) of the reports.

**How it showed:** After `set-budget --renew-every-days` for one of 40 stores, `status` said that the budget lasts.

**Cause:** The earliest renewal of any store counted as the chain's.

**Fix:** The chain renews when more than half of its stores have.

**Test:** `test_forecast_follows_the_renewal_of_most_stores`.

**Cost:** The renewal of a minority of the stores is not shown.
