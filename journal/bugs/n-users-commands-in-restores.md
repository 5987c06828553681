# A restore undid what a named admin had done in the deployment directory

- **Found by** an independent tester (a model). A recall and a revocation were lost, and stores with rotated tokens were locked out.
- **Cause.** A session with a user's token never wrote `changes.sqlite`.
- **Fix.** It does, with the user's name, if the working directory or the user's file is in a writable deployment directory with one of the same URLs.
- **Test.** `test_restore_repeats_what_a_user_has_changed_in_the_deployment_directory`.
