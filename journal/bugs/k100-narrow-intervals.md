# K100: Intervals excluded the truth

- **Found by:** An independent tester (a model) of campaigns.
- **Symptom:** Offers without any redemption showed 0.8% to 4.7%. In one process, a true 0.03% that had waited a day
  showed as 1.6%.
- **Cause:** The interval omitted the errors of the common level and of the delay, and a lognormal never reaches 0. The
  delay's prior has a heavier tail than the level's, so a long delay explained missing redemptions.
- **Fix:** `estimation/summary.py` adds those errors and that of the eligible share, widens the interval to what the offer's own rows allow, and gives
  rates near 0 prior odds of 5%. The demand still assumes the delay: otherwise it would stop waiting
  before a nightly import arrives. In 50 planted cases, with rates from 0 to 30% and five delays, coverage was 92% to
  100%.
- **Test:** `tests/learning/test_summary.py`.
- **Cost:** Offers with few rows have wider intervals than the model gives them.
- **Later:** The stores' rates are now the posterior mean over both explanations. That lowered them from 2.2-5.1% to 0.1-0.5% for a true 0.03% whose
  30 s window closed a day ago (four seeds). The reports had shown 0.1% for any offer whose rows were sealed long before its redemptions, and now show no rate.
- **Open:** That remainder. The geometric mean, which is lower, cost 5% ± 2% where the window is 30 s and the true delay 10 to 12 hours; the mean cost nothing.
  `test_assumed_delay_does_not_overrule_finished_evidence_in_the_stores_model` is expected to fail.
