# The dashboard blames missing evidence where no offer is active

**Found by:** an independent tester (a model) of the reports, as a lead.

**How it showed:** A segment without an active offer, and a postponed campaign, showed "no evidence yet".

**Cause:** The page had one text for every ranking without a leader.

**Fix:** It says that no offer is active.

**Test:** `test_segment_without_an_active_offer_does_not_claim_to_lack_evidence`.

**Cost:** None.
