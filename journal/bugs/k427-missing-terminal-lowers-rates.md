# K427: increments lacked the redemptions of a terminal that stayed cut off

- **Found by** an independent tester (a model), as a remainder of K201.
- **Cause.** The agent forgot a missing terminal after one discarded increment, although it could still be scanning coupons.
- **Fix.** It stays missing until it returns or departs. No increment starts meanwhile, and the status names it and the remedy.
- **Remainder.** A terminal without `state_path`, or of 0.4.0, is still forgotten. The agent cannot tell its cut-off from its death, and each power cut would end the store's sharing.
- **Test.** `test_no_increment_lacks_the_redemptions_of_a_terminal_that_stays_cut_off`.
- **Cost.** A terminal that is switched off without `close()` stops its store's sharing until it runs again or is removed.
