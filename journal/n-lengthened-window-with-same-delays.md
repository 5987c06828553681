# Longer windows with the same delays make stores leave their best offer (open)

- **Found by:** an independent tester (a model) of learning.
- **Symptom:** With delays of up to a day, a change of all windows from 2 to 14 days cut the best offer's share from 98% to 71%,
  and from 84% to 43%, for one or two days. In one process, stores earned as little as 59% of the optimal value, for up to four days.
- **Cause:** It came with [the fix for longer windows](n-lengthened-window.md). Probably `extend_delays` also lowers the reported
  share of the leader's open decisions from before the change. This was read, not traced.
- **Fix:** Not tried. The earlier fix stays, because its bug cost over half of the checkouts for 13 days.
- **Test:** `test_stores_keep_their_best_offer_when_only_the_windows_grow` is the expected failure.
