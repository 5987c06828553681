# N202: a moved terminal printed its previous store's offers, and none was billed

- **Found by** an independent tester (a model), who opened a terminal's `state_path` with another store's agent.
- **Cause.** The terminal compared the view versions of two stores, and took the new agent for an older one. The agent confirmed and dropped reports with another store's tag.
- **Fix.** Both terminals adopt a ranking with another `store_tag` whatever its version. The agent bills such a print, once, without teaching its learner.
  The old agent may have taken the same report, so a print's fingerprint has no key, and the sum compares those across stores.
- **Remainder.** Until it reaches the new agent for the first time, the terminal cannot know that it was moved.
- **Tests.** `test_moved_terminal_serves_the_new_stores_offers_although_its_view_is_older`, `test_print_of_a_moved_terminal_counts_once`.
