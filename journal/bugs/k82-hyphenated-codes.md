# K82: a terminal accepted a hyphenated coupon code and dropped it

- **Found by** an independent tester (a model) of platforms.
- **Symptom.** `record_outcome` returned no error, and the agent found no decision.
- **Cause.** Any string with a hyphen was taken for a decision ID.
- **Fix.** Codes ignore hyphens, and a string that is neither a code nor an ID is `UNKNOWN`.
- **Tests.** `test_hyphens_in_a_coupon_code_are_ignored`.
- **Cost.** None.
