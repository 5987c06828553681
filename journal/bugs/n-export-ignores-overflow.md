# `coupons export` and `audit` ignored the overflow file

- **Found by** an independent tester (a model) of the clients, by reading.
- **Symptom.** After a crash during a wait for the disk, they omitted saved outcomes and seals until the store ran again.
- **Cause.** They read only `store.sqlite3`.
- **Fix.** They apply the overflow file as a restart does, without deleting it.
- **Test.** `test_export_and_audit_include_the_overflow_file_and_keep_it`.
- **Cost.** None.
