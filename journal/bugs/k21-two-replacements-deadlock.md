# K21: two replacements refused each other

**Found by:** an independent tester (a model) of the platform.

**How it showed:** A removal succeeded and its addition failed, leaving four voters, one of them obsolete.

**Cause:** A member at a new address always removed an obsolete voter first, which an even count forbids.

**Fix:** With an even count it fills the vacancy, and the next replacement removes the obsolete voter.

**Test:** `test_two_replacements_at_new_addresses_join_after_an_interrupted_one`.

**Cost:** None.
