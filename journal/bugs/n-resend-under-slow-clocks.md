# A resend's evidence kept an earlier time if most clocks were behind

- **Found by** a developer (a model), after extending the stateful test. Its time differed in 18 of 40 histories.
- **Cause.** Evidence is never dated after logged time, which starts at the backup's. After the clocks' correction, it counted as older.
- **Fix.** The state records each resend whose time was limited by a minute or more. Whatever logged time later skips is added to that
  limit, up to the increment's own time. A single replica's gradual correction counts too.
- **Rejected without a trial.** Trusting the resend's time, or that of the settings' copies: if the earlier epoch's clocks were ahead, its evidence would not age.
  Deferring the resend would block the store's uploads until the correction.
- **Tests.** `tests/coordinator/test_resend_times.py`. The stateful test no longer exempts the store that resends under slow clocks.
- **Cost.** 32 bytes of state for each such resend, at most 12.8 MB, and one pass over the evidence for each skip while any remain:
  0.05 s for 40,000 resends, and 0.43 s for 400,000.
  An outage is a skip too, so a resend that is dated in the future does not age during one.
- **Regressions,** found by an independent tester (a model). The first version counted a correction as an eviction, after which exclusions did not change an
  ended offer's rate, and it changed how existing logs replay. It now has its own counter, and needs `Merge.corrects_time`.
