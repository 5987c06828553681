# N2: the agent sealed before terminals had delivered their redemptions

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After an outage of the agent, the upload counted redeemed coupons as not redeemed.
- **Cause.** The wait before a seal included time in which no report could arrive. A paused agent or a terminal's link outage did the same.
- **Fix.** The agent tracks its terminals' refreshes, also across restarts, and holds seals while one is silent and for 60 s afterwards. Waiting for an empty queue would show outcomes in the time of the upload.
- **Tests.** `test_terminal_registry.py`, `test_seal_is_later_by_the_report_lag`.
- **Cost.** An agent seals 10 s later, and up to 30 minutes later after a terminal loses power.
- **Open.** Longer silences, and backlogs of over 60 s, still miss the increment. `test_increment_has_the_redemptions_of_a_terminal_that_was_cut_off` expects that failure.

Two prototypes ran for ten days, with an outcome window of one day. The table counts increments.

| When a terminal stays silent | A terminal loses power every night | A terminal is removed for good |
|---|---|---|
| Seal after 30 minutes (the product) | 9 | 9 |
| Wait without a limit | 9 | 0 |
| Discard the evidence after 30 minutes | 0 | 9 |

**Why no fix is complete.** Any terminal can redeem any coupon. The agent receives the same from a removed terminal as from one that is
cut off and holds a redemption. It must seal at some time in the first case, and so seals wrongly in the second. Discarding does not
escape this: the next increment is sealed while the terminal is still silent. A correction would noise and charge the same decisions
twice. Waiting for a backlog, or discarding because of one, would show outcomes in the time of an upload.

**A limit of 16 hours** would cover a night, and was tried. The table has the simulated regret per store on `launch-day` with 1,000 stores,
as the mean of four seeds, if some stores cannot seal for one limit from the launch. Without any wait it is 174.

| Stores with a silent terminal | 30 minutes | 16 hours |
|---|---|---|
| 10% | 168 | 169 |
| All, as where terminals are switched off without closing | 242 | 328 |

It also failed outright. An agent that runs for 14 hours a day starts the wait anew each morning, so one removed terminal
prevented seals on all of ten days, against none. Saving the silences would repair that, but not the regret. It was not kept.
