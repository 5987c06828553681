# Offline decisions of `terminal.mjs` had no age and no coupon code

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** An integration that prints `coupon_code` printed `undefined` during each outage.
- **Cause.** The example did not compute either field, and the docs gave no rule for them.
- **Fix.** It computes both, and docs/agent.md has the rules.
- **Test.** `test_javascript_offline_decision_obeys_recalls_and_has_an_age_and_a_code`.
- **Cost.** The example repeats the coupon code's format, which the test compares with the library's.
