# K576: the documented way back to 0.3.0 failed

- **Found by** an independent tester (a model). 0.3.0 refused the converted `tokens.sqlite` and `changes.sqlite`, and a restore with an empty file undid a revocation.
- **Cause.** The steps backed up the cluster, but not the deployment directory.
- **Fix.** The steps copy that directory, and say to repeat the later changes. 0.5.0 raises the version of neither file, so a rollback to 0.4.0 needs no copy.
- **Test.** None for 0.3.0, which is released and cannot learn the later changes. The tester's script follows the old steps, and still fails.
