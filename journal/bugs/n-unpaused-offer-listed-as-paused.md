# An offer outside the campaign is reported as paused

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** `offers list` and `offers rank` said "paused", but a later end of the campaign scheduled the offer.
- **Cause:** `Offer.limit_period` encodes an empty period as a pause, and the reports read its result.
- **Fix:** `get_offer_state` reads the operator's catalogue. The same encoding let an offer dated after the campaign remove the ranks of the campaign's offers; `_find_last_served` now skips it.
- **Test:** `test_offer_outside_the_campaign_is_not_reported_as_paused`, `test_offer_after_the_campaign_does_not_displace_its_ranking`.
- **Cost:** `state` has the new value `outside-campaign`.
