# T6: The conformance test hardly checked regret

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** `test_uploads_and_regret_agree` allowed 0.15 plus three standard errors, which was ±0.49 to ±0.79.
- **Cause:** One seed's ratio of real to simulated regret has a standard deviation of 0.5, and the test had four seeds.
- **Fix:** The tolerance of ±0.25 and the original conditions are back, with 16 seeds and three simulator runs for each. Both chains now start
  at time 0, so the lottery draws the same panels, which about halves the errors.
- **Result:** Real over simulated regret is 0.97 ± 0.07 at once, 0.85 ± 0.06 with a delay and 1.10 ± 0.03 without keys.
- **Test:** `test_uploads_and_regret_agree`, now marked `slow`.
- **Cost:** About 10 more core-minutes on a loaded machine.
