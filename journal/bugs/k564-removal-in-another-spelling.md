# K564: `users remove Maria` succeeded and left `maria` active

- **Found by** an independent tester (a model). The command printed that the user was removed already.
- **Cause.** It found the record of an earlier removal by the exact name.
- **Fix.** The check before logging refuses, and names the active spelling.
- **Test.** `test_removal_under_another_spelling_names_the_active_user`.
