# Unknown grants were charged at an outdated, lower limit

- **Found by** an independent tester (a model) of privacy.
- **Symptom.** A store that was restored with an older `store.toml` of ε = 0.5, beside a restored coordinator, shared again once it had its current file. Customers lost 1.5 at a limit of 1.
- **Cause.** A grant of unknown cost was saved as the limit of that moment.
- **Fix.** The account records that amount, and raises it with the store's limit until the period ends.
- **Tests.** `test_unknown_grants_spend_a_limit_that_is_raised_later`.
- **Cost.** Raising ε no longer lets such a store share within that period. The account's record has one more trailing field.
