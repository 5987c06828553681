# K451: a leader whose estimator hung kept the leadership for 1,200 s

- **Found by** an independent reader (a model), as a lead.
- **Cause.** The leadership moved only after a restart had not helped, which took a second timeout of 600 s.
- **Fix.** A timeout moves it at once. `status` shows the failure after 120 s, as before.
- **Test.** `test_estimator_that_hangs_moves_the_leadership_at_its_first_timeout`.
- **The other leads.** A change of the epoch does end every hold (`test_another_epoch_ends_every_hold`). The slow run with a paused leader was not tried again.
- **A related lead.** One slow reply raised a store's timeout for every heartbeat of its next hold to 56 s. It now applies only to the first
  (`test_slow_reply_does_not_lengthen_the_wait_for_later_heartbeats`). Bounding that one too would end every hold on a link with a round trip of 8 s.
