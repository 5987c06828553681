# T7: Stores upload before any redemption can arrive (partly fixed)

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** With every redemption one hour late, 400 stores make 1.1 uploads each in that hour, and spend 71% of their keyless accounts.
  Stores without keys spend 10%, or 41% with a delay of ten hours. The test that forbade this had been loosened twice.
- **Cause:** An outcome window is only an upper bound on the delay. The chain learns the delay from increments with different waits, and
  starts with short ones.
- **Attempt:** Until the first row arrived, every wait lasted at least the window. The test passed, and regret with that delay fell by 15% (3 seeds).
  But a chain with a window of 3.5 days then uploaded nothing for 3 days, which fails
  `test_quiet_chain_with_a_window_of_days_uploads_and_learns_its_rates`. A coupon that is valid for a month would stop learning for a month.
  A fix needs a lower bound on the delay, which the catalogue lacks.
- **Why some must upload:** Nothing that a store sends may depend on outcomes, so until the first upload a chain with that delay looks like one without.
- **Partial fix:** A plan kept the wait of the view at its start, and the first panel held 70% of the stores. An open plan now takes the waits of each
  new view, and a panel shrinks as far as it would miss redemptions. The 71% became 16%, and the 41% became 16% (6 seeds). On one seed, either
  change alone left 65% or 44% of the 71%. Shrinking the panels of keyless stores too raised their regret by 11% ± 3%, and was dropped.
- **Cost:** Chains without keys and with delays of 10 to 12 hours have 4% ± 2% more regret.
- **Test:** `test_most_stores_upload_nothing_before_redemptions_can_arrive` and `tests/learning/test_planner.py`.
  `test_nothing_is_uploaded_before_the_outcome_window_closes` stays a strict expected failure.
