# A restored store did not resend the increment that was pending in its copy

**Found** by `test_promises_hold_when_stores_and_the_ledger_lose_state_together` on an overloaded machine. Release 0.3.0 has it too.

**Symptom.** A store's directory is copied while an upload waits for its reply. The original gets the acknowledgement and uploads
three more. The store is restored from the copy, and then the coordinator from an older backup. The acknowledged increment is lost,
although the store has its bytes.

**Cause.** The copy repeats its reservation, and the coordinator no longer has that grant, so it answers `superseded`. The store
recorded a refusal, and resent only increments whose acknowledgement it had seen.

**Fix.** It also resends a superseded increment that had been granted. Those bytes were charged and allowed to leave, so that reveals
nothing new. The stored record is unchanged, so the rule covers the states of earlier releases.

**Test.** `test_restored_store_resends_the_increment_that_was_pending_in_its_copy`.
