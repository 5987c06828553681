# A wiped store whose enrolment was lost charged its customers twice

- **Found by** an independent tester (a model), as a lead. After a restore and a second import, the store spent a second budget.
- **Cause.** A new account was always taken as complete.
- **Fix.** Until a majority of the replicas' copies has reported, a new account is unconfirmed, and `stores import` says so. A later restore
  inherits that. Confirming from `tokens.sqlite` was rejected: it lacks exactly the enrolments that a restore can lose.
- **Test.** `test_wiped_store_whose_enrolment_was_lost_spends_nothing`.
- **Cost.** A chain that once lost most copies needs `stores confirm-new` after every later enrolment.
