# K90: A store never shared again after its damaged file was moved away

- **Found by** an independent tester (a model) of the clients. After the documented recovery, every account was spent.
- **Cause.** The charged keys were only in that file, so the ledger's cost had to count against every customer.
- **Fix.** After each grant, the accounts are also written to `charges.backup`. A new database starts from it as from a restored
  state directory, so the ledger exposes an outdated one, and no order between the two files is needed.
- **Test.** `tests/client/test_charge_backup.py`, and the rule `lose_database` in `tests/faults/test_state_machines.py`.
- **Cost.** Two more fsyncs between a grant and its upload, and 4 bytes of disk per charge, rewritten each time.
- **Open.** If the whole directory is lost, any customer may have been charged, and the keys must not leave the store. Sharing before a
  renewal would break the budget (`tests/coordinator/test_restore_limits.py`).
