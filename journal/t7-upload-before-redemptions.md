# T7: Stores upload before any redemption can arrive (open)

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** With every redemption one hour late, 400 stores make 1.1 uploads each in that hour, and spend 71% of their keyless accounts.
  Stores without keys spend 10%, or 41% with a delay of ten hours. The test that forbade this had been loosened twice.
- **Cause:** An outcome window is only an upper bound on the delay. The chain learns the delay from increments with different waits, and
  starts with short ones.
- **Attempt:** Until the first row arrived, every wait lasted at least the window. The test passed, and regret with that delay fell by 15% (3 seeds).
  But a chain with a window of 3.5 days then uploaded nothing for 3 days, which fails
  `test_quiet_chain_with_a_window_of_days_uploads_and_learns_its_rates`. A coupon that is valid for a month would stop learning for a month.
  A fix needs a lower bound on the delay, which the catalogue lacks.
- **Test:** `test_nothing_is_uploaded_before_the_outcome_window_closes`, restored as a strict expected failure.
