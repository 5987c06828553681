# Longer delays made stores abandon their best offer (partly fixed)

- **Found by:** an independent tester (a model) of learning.
- **Symptom:** After a change from 30 s to 7 days, the best offer had under half of the checkouts for 13 days.
- **Cause:** The missing redemptions first look like an outage. Three errors then overruled closed evidence:
  - The hazard that a fallen offer returns also applied to falls. It cut the leader's 3,400 closed redemptions to the weight of one,
    which kept the offer fallen and the hazard high.
  - A merge scaled a low bucket's exposure down, but gave its late reports full weight. An offer of 5% then showed 12%.
  - After a merge with a complete bucket, they got the mean weight of the two. The leader's 9% then showed as up to 17%.
- **Fix:** The hazard of a return applies only to rises. Late reports get the scale of their exposure, and within the window the weight of the
  bucket that lacks redemptions.
- **Test:** `test_store_keeps_its_best_offer_when_windows_and_delays_grow` and
  `test_closed_evidence_keeps_the_best_offer_once_the_first_late_reports_have_arrived`.
- **Result:** In the two weeks after the change, stores earn 98.0% of the optimal value instead of 96.4%, and the worst 96% instead of 79%.
  The first fix alone gives 97.0% and 73%, and two give 97.9% and 93%. These are 84 to 112 seeds with the compiled refresh, which also selected the fixes.
- **Cost:** If only the best offer is reported weekly, and there is an outage, stores earn 97% instead of 98%.
  [The effect on regret](n-offer-ruled-out-early.md) is within the noise.
- **What failed:** [Expecting the delays that a longer window adds](n-lengthened-window-with-same-delays.md).
- **Still open:** Until late reports arrive, the store tests other offers as in a stock-out, and loses about a tenth of the value.
  `test_stores_keep_their_best_offer_when_delays_grow_within_the_same_window` is the expected failure.
