# A terminal's second silence in a hold was not awaited

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** One terminal lost power, and another was cut off from minute 28 to 31. If the agent had restarted at minute 0, or the
  second terminal had been silent for 8 s then, the upload had 0 of its 13 redemptions.
- **Cause.** Only each terminal's first silence extended a hold, and every terminal counts as silent at the agent's start.
- **Fix.** The latest silence counts, as docs/agent.md already stated. The limit of 60 minutes still bounds the hold.
- **Tests.** `test_second_silence_of_a_terminal_during_a_hold_is_awaited`. `test_silent_or_flapping_terminal_holds_seals_for_a_limited_time`
  asserted the faulty rule: exactly 30 minutes with a flapping terminal. It now asserts exactly 60 with one, and exactly 30 without.
- **Cost.** Repeated silences of one terminal delay a seal by up to 60 minutes instead of 30.
