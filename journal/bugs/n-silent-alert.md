# No alert for stores that never connected

**Found by:** an independent tester (a model) of the reports.

**How it showed:** `stores list --condition silent` listed every store, but `FedbanditStoresOffline` did not fire.

**Cause:** The rule counted only stores with an old contact.

**Fix:** The rule reads `fedbandit_stores_silent`, the count of that list.

**Test:** `test_alert_rules_fire_and_stay_quiet`.

**Cost:** The alert also fires while many enrolled stores await their rollout.
