# T4: The fault checkers exempted a copied store for the whole run

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** After one wipe, restore or clone, three checkers ignored that store. No run combined a copy with a restore
  of the coordinator, or changed a budget. Upgrade runs skipped five checkers, and failed on main in a sixth. Two replica faults
  discarded whether the replicas served.
- **Cause:** The history named only the store of a copy, and the upgrade run reduced the release's history to uploads.
- **Fix:** The history records each state directory's source and end, and each change of a budget. `tests/faults/copies.py` derives
  the exemptions that docs/promises.md lists. An upgrade run loads both harnesses' histories as one, for every checker, from 0.1.0 or 0.2.0.
  Only 0.1.0's own `is_budget_exhausted`, which has another rule, and the totals that it no longer receives go unchecked.
  Missing progress during the two replica faults is a violation, unless the round has another fault of the replicas.
- **What it showed:** A store upgraded from 0.2.0 with a spent keyless account reported `is_budget_exhausted` until its next keyed
  checkout (fixed; `test_keys_of_a_state_from_release_0_2_count_as_recent`). A copy pays twice for an increment that was pending in
  both copies, because the ledger names only its highest grant. That errs on the safe side.
- **Test:** `tests/faults/test_copies.py` plants bugs in four scenarios that those checkers had exempted. `TestCopiedStoreAndRestoredCoordinator`,
  `test_promises_hold_when_stores_and_the_ledger_lose_state_together` and `make test-upgrade` run the combinations.
- **Cost:** About 2 core-minutes of tests. `make test-upgrade` takes 4 minutes, and needs the releases' commits, so CI does not run it.
