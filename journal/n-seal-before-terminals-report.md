# N2: the agent sealed before terminals had delivered their redemptions

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After an outage of the agent, the upload counted redeemed coupons as not redeemed.
- **Cause.** The wait before a seal included time in which no report could arrive. A paused agent or a terminal's link outage did the same.
- **Fix.** The agent tracks its terminals' refreshes, also across restarts, and holds seals while one is silent and for 60 s afterwards. Waiting for an empty queue would show outcomes in the time of the upload.
- **Tests.** `test_terminal_registry.py`, `test_seal_is_later_by_the_report_lag`.
- **Cost.** An agent seals 10 s later, and up to 30 minutes later after a terminal loses power.
- **Open.** Longer silences, and backlogs of over 60 s, still miss the increment. A silent terminal cannot be told from one that is switched off, so an unlimited wait would end a store's sharing. `test_increment_has_the_redemptions_of_a_terminal_that_was_cut_off` expects that failure.
