# A single replica served from an old `data` directory

- **Found by** an independent tester (a model) of the core, in the code.
- **Symptom.** After `data` alone was rolled back, the replica served in the same epoch, without a confirmed change.
- **Cause.** It ignored a `settings.backup` from its own epoch, and overwrote it.
- **Fix.** It refuses to start if that copy is from a later position than its log. A forced start then recovered the change.
- **After a read error,** another tester (a model) found that the retry skipped the check and overwrote the copy. The check now precedes the first write.
  It also compares the counts of operator changes, because the log's position can pass the copy's in the meantime.
- **Open.** The replica serves while the copy is inaccessible: an unmounted disk looks like a first start, and waiting would make a failed
  second disk stop an intact log. Uploads alone renew the copy only every ten minutes. A rollback of both goes unnoticed.
- **Tests.** `test_single_replica_refuses_a_log_that_is_older_than_its_copy` and the two after it.
- **Cost.** Such a replica waits for the operator.
