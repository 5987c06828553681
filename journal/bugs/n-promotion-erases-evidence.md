# A strong promotion erased the evidence about the other offers

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** After a promotion that earned 13 times as much as the best offer, a third of the stores explored all
  offers again.
- **Cause:** The fix of K5 took any rise in revenue of over 4.5 times for the end of an outage.
- **Fix:** A bucket is low only if the same offers did better later or earlier, or if it has almost no redemptions at all.
- **Test:** `test_strong_promotion_does_not_erase_the_evidence_about_other_offers`.
- **Cost:** None measured.
