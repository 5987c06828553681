# K531: unfetched quotas were dropped

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** A store that was offline through a restore, or fetched a grant while its offer was retired, printed nothing.
- **Cause.** A new epoch started without rounds. A store skipped the tranche of an unlisted offer, and moved its cursor.
- **Fix.** The new epoch keeps the backup's released rounds and their holders, and serves them after the store's cursor. A store keeps a tranche by its number until the offer is listed. Rounds after the backup are still lost for a store that has not fetched them.
- **Test.** tests/coordinator/test_grant_delivery.py and tests/client/test_leases.py.
- **Cost.** The first part needs `upgrade finalize`.
