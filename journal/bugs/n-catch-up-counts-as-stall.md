# A long catch-up counted as a stall

**Found by:** an independent tester (a model) of the core, in the code.

**How it showed:** A member that needs over 20 s to apply its backlog was restarted, and after a second time replaced.

**Cause:** Applied entries counted as progress only once the member served.

**Fix:** They always count.

**Test:** `test_entries_that_a_member_applies_before_it_serves_count_as_progress`.

**Cost:** None.
