# K6: retiring an offer erased its evidence in stores

**Found.** Two independent testers (models), of campaigns and of the client.

**Cause.** The learner dropped an absent offer's column, and the client its code.

**Fix.** An absent offer stays as a paused one. Only new offers displace retired ones, and never the latest 1,000.

**Test.** `tests/client/test_retired_offers.py`.

**Cost.** Each kept offer adds to a refresh, to the saved state, and 20 µs to a step's padding.

A retired offer also keeps its value. Without it, the refreshes during the retirement used a wrong prior, and an offer of
high value was tested again on its return (`test_retiring_and_adding_offers_has_the_effect_of_pausing_and_resuming_them`).
