# A resend's evidence gets an earlier time while most clocks are behind (open)

- **Found by** a developer (a model), after extending the stateful test. Its time differed in 18 of 40 histories.
- **Cause.** Evidence is never dated after logged time, which starts at the backup's.
- **Fix.** None. Without that limit, a faulty store could date its evidence in the future. Deferring the resend would block the store's
  uploads until the clocks are corrected, and a store whose own clock was ahead for longer. Neither was built.
- **Test.** `test_resend_keeps_its_time_while_most_clocks_are_behind` is expected to fail.
- **Cost.** None.
