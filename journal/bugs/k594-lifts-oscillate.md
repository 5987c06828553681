# K594: the fit of the lifts oscillated for good

- **Found by** an independent tester (a model), with reversed catalogue lifts and 200 offers. In one process, 5 of 8 stores lost 40% from then on.
- **Cause.** A refresh makes one Newton step on log rates. From below, that step is the redemptions over the expected ones, without a limit. It overshot to the clip at ±5,
  which put the other levels far below, and so on.
- **Fix.** The point of linearization explains at least about half of each level's and each cell's redemptions beyond two. An upward step is then at most about 1, and a
  downward one always was. The bound is inactive near the fit, so healthy stores compute what they did.
- **A wrong guess:** that this also heals old states. Of 8 stores that ran 0.4.0 for 17 days with rotating offers, two kept losing 15%, because the quadratic forms of their
  ended offers had been linearized at the limits. Loading drops such forms. Both recovered within a day.
- **Other one-step fits.** The chain's walks bound their step in `linearize_counts`. `predict_rates` starts anew in each refresh. The slope of `means` is clipped to -0.2 to 1.2.
- **Tests.** `tests/learning/test_matched_exploration.py`: convergence from the limits for 10 to a million expected redemptions, and both recoveries.
