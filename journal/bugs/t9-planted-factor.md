# T9: The test of a planted factor had been moved to a larger chain

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** At 600 stores, `centralized` found a factor of 0.3 at 0.205, outside the test's 30%, and the test was moved to 2,000 stores.
- **Cause:** Each fit shrinks the loadings for their sampling noise.
- **Fix:** The test runs at both sizes with its old limits. Today's learner gives 0.22 at 600 stores, and 0.21 to 0.24 on eight seeds,
  so the loadings are still a quarter too small there.
- **Test:** `test_a_planted_factor_is_found_at_its_size`.
