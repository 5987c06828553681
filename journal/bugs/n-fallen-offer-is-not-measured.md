# An offer without redemptions was hardly measured again

- **Found by:** A developer (a model), in one process.
- **Symptom:** After two to four days without redemptions, a true 12% still showed as 1% or less a week later, in three of four runs.
- **Cause:** The demand judged a jump by the distance from the present rate to the best offer's, although the offer had been there before.
- **Fix:** It takes the distance from the offer's highest rate. With 400 stores, all four runs recovered within three to seven days.
- **Test:** `test_offer_that_had_no_redemptions_for_days_is_measured_again`.
- **Cost:** An offer that has fallen for good takes more shared decisions. [n-coarse-delay-grids](n-coarse-delay-grids.md) has the regret.
