# A copy of a store pays twice for its own grant, and can withhold the increment (open)

- **Found by** a developer (a model) who ran the state-machine tests with new seeds. It was not run on real processes.
- **Symptom.** A restored store withholds a granted increment that it has never uploaded, although all copies' charges are within the budget.
- **Cause.** The store had not saved the grant, and a clone has since received later ones. A ledger names only its highest grant, so the
  store also counts its own among the clone's. A store that is rebuilt from `charges.backup` does the same, as an independent reviewer
  (a model) found. The error only lowers what is shared.
- **Not tried.** The repeated grant proves whose increment it is, but a view can arrive first. A general fix must refund a common charge.
- **Tests.** `test_copy_delivers_its_granted_increment_after_later_grants_to_a_clone` and
  `test_store_without_its_database_pays_once_for_its_pending_increment`, as expected failures.
- **Cost.** None.
