# A longer renewal period ended the current one early

- **Found by** an independent tester (a model) of the operator's tools. A change from 1 to 30 days on day 29 renewed the budget on day 30.
- **Cause.** Periods were counted from the chain's creation.
- **Fix.** A change counts from the start of the current period. An enrolment does the same. It had refused the change once a store
  had spent, which a restored state does not know before the resends: 15 of 100 seeded histories with restores diverged there.
- **Test.** `tests/coordinator/test_renewal_changes.py`, `tests/coordinator/test_restore_histories.py`.
- **Cost.** One field in an account and one in the logged command. Older logs replay under the old rule.
