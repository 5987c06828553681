# Longer windows and delays made stores abandon their best offer (partly fixed)

- **Found by:** an independent tester (a model) of learning.
- **Symptom:** After a change from 30 s to 7 days, the best offer had under half of the checkouts for 13 days.
- **Cause:** The histogram of delays stayed, so the missing redemptions were a fall.
- **Fix:** `extend_delays` moves the prior's share of the reports to the added delays. Stores earn 99.7% of the optimal value
  instead of 74% to 90%. A uniform distribution lost up to 15% where the delays did not change.
- **Test:** `test_store_keeps_its_best_offer_when_windows_and_delays_grow`.
- **Cost:** If the best offer falls a day after the change, and delays stay short, a store earns 79% instead of 94% of 18 days.
- **Still open:** If the delays grow and the window stays, stores earn 86% on average and as little as 68%. At first that is an
  outage, and the late reports then inflate the offers that were tried. Scaling them with their bucket's level gained only
  3 points. `test_stores_keep_their_best_offer_when_delays_grow_within_the_same_window` is the expected failure.
