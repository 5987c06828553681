# K546: extending a flyer stopped its offers until the new catalogue had arrived

- **Found by** an independent tester (a model), with a link that failed in the download.
- **Cause.** The offer state held a hash of an offer's tags, store IDs and local dates, and any other hash paused the offer. It paused every offer of a store that
  joined an existing-system holdout too, but did not say that the existing system takes over.
- **Fix.** Rules state the new limits, only where they can be narrower ([design](../design/withdrawals.md)). The rule that pauses a holdout's offers also starts its existing system.
- **Test.** `test_pages_withhold_exactly_what_the_new_catalogue_would`, `test_widened_offers_are_served_while_the_link_is_down` and
  `test_existing_system_starts_with_the_reply_that_withholds_the_offers`.
- **Cost.** It needs both the store and the replica on 0.5.0, but no finalization.
