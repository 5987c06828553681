# The chain takes a delay that grows within the same window for a fall (open)

- **Found by:** A lead of an independent tester (a model) of learning, reproduced in one process.
- **Symptom:** From day 8, an offer's redemptions take 12 hours of its 2-day window. Its true 18% shows as 0.8% (0.4% to 1.8%) until the run ends, ten days later.
- **Cause:** An offer has one late share for all rows of a window. Once the survey has ruled it out, no row waits long enough again.
- **Attempt:** The late share was fitted separately before and after a fall by half, which made the survey wait again. The rate returned within about five days,
  but overshot by up to a factor of 5. After a true fall, rates were then up to 50% off, and stores made 50% more shared decisions, so it was not kept.
  The epochs date a fall too coarsely to split its rows. Dropping the earlier rows instead also lost delays that were already known.
- **Test:** `test_delay_that_grows_within_the_same_window_is_no_fall` is expected to fail. It has several seeds, because about one run in six passes by chance.
- **Cost:** None, because nothing was changed.
