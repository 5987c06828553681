# Revoked stores weighed in the chain's ranking

- **Found by:** A lead of an independent tester (a model) of the reports.
- **Symptom:** A segment whose stores were all revoked kept its weight in the chain's rates and gain.
- **Cause:** The weight was the number of enrolled stores.
- **Fix:** It is the number with a token, unless no store of the chain has one.
- **Test:** `test_revoked_stores_have_no_weight_unless_all_are_revoked`.
- **Cost:** One pass over the accounts per report.
