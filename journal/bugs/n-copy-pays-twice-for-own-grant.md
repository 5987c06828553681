# A copy of a store paid twice for its own grant, and could withhold the increment

- **Found by** a developer (a model) who ran the state-machine tests with new seeds. An independent reviewer (a model) found the case of `charges.backup`.
- **Symptom.** A restored store withheld a granted increment that it had never uploaded, although all copies' charges were within the budget.
- **Cause.** The store had not saved the grant, and a clone had since received later ones. A ledger names only its highest grant, so the
  store counted its own among the clone's. After a restart, `charges.backup` held a pending increment's charges without its digest.
- **Fix.** The store defers that part of the clone's cost until its reservation is answered. A repeated grant cancels it, and a refusal
  or a new epoch charges it. No refund is needed, because nothing is sealed or renewed while an increment is pending.
  `charges.backup` is not written while an increment awaits its grant.
- **Limit.** If a clone has uploaded the same increment and three more, the coordinator no longer has its digest. The store cannot prove
  that the grant was its own, so it charges every account. No increment is lost.
- **Tests.** `tests/client/test_deferred_cost.py`, `test_copy_delivers_its_granted_increment_after_later_grants_to_a_clone` and
  `test_store_without_its_database_pays_once_for_its_pending_increment`.
- **Cost.** One more field with a default in the uploader's record.
