# K576: the documented way back to 0.3.0 failed

- **Found by** an independent tester (a model). 0.3.0 refused the converted `tokens.sqlite` and `changes.sqlite`, and a restore with an empty file undid a revocation.
- **Cause.** The steps backed up the cluster, but not the deployment directory.
- **Fix.** The steps copy that directory, and say to repeat the later changes. 0.5.0 raises the version of neither file, so a rollback to 0.4.0 needs no copy.
- **Still open.** The tester's script follows the old steps, and still fails. To pass it, `tokens.sqlite` would have to keep version 2, and `changes.sqlite` would have to hide from 0.3.0 each record and copy that it refuses
  or misreads. 0.4.0 must see those in the same tables, and both releases write version 3 of that file, so one file cannot serve both. A separate layout for files from 0.3.0 is possible, and was not built.
- **Test.** `test_tokens_of_release_0_3_stay_readable_by_it`, a strict xfail.
