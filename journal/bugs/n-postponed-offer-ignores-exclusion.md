# A postponed offer keeps its reported rate after an exclusion

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** `offers rank` showed the rate from excluded stores. Stores' models are not affected.
- **Cause:** The model omits offers that start over a day ahead, and only ended offers are summarized separately.
- **Fix:** Every offer outside the model is summarized again when its rows change.
- **Test:** `test_postponed_offer_follows_exclusions`, `test_rate_follows_exclusions_under_any_dates`.
- **Cost:** One cold fit for each change of a postponed offer's rows, as for an ended offer.
