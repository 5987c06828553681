# A test of unknown decision IDs failed in 1 of 32 runs

- **Found by** CI.
- **Symptom.** `record_outcome` returned `FOREIGN` for a random prefix with a trailing hyphen, and the test expected `UNKNOWN`.
- **Cause.** The test was wrong. A prefix has the length of a coupon code, 1 in 32 has a valid check digit, and codes may contain hyphens.
  An earlier change had removed only the case without the hyphen.
- **Fix.** The test runs every suffix with both kinds of prefix, including the removed case.
- **Tests.** `test_unknown_decision_id`, which passed 3,896 repetitions.
- **Cost.** None.
