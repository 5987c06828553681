# A store did not charge a clone's grant under one of its own sequence numbers

- **Found by** a developer (a model) who ran the state machines with new seeds. It needs the trigger of [K35](k35-wipe-and-restore.md)'s open case.
- **Symptom.** The original shared a customer whom the clone had charged after the restore.
- **Cause.** The clone's cost replaced an equal one in the ledger, and a foreign digest counted only above the store's highest grant.
  If the clone's grant came just before the original's resends, their later grants also replaced its digest in the ledger.
- **Fix.** Another digest for a sequence number that the store was granted ends its budget for the period. A resend stops at such a number,
  so the reply's ledger has the clone's digest. Older logs lack `Resend.stops_at_conflict`, and replay as before.
- **Test.** `tests/client/test_reused_sequence.py`. With a real replica and two store processes (the tests' planner and copy detector),
  the original shared the customer before the second part of the fix, and not after it.
- **Cost.** Up to two more requests per conflict. The original's increment under that number is still lost, as K35 records.

An independent tester (a model) found a cost of stopping a resend at a conflict. A store on 0.2 never resends a refused increment, and one with over
32 increments now gets `conflict` where it got `superseded`. After a second restore without the clone, such stores recovered 117 of 120 increments
instead of all. With 7 increments each they lost them before too. The fix stays, because the old bug charged customers twice.
