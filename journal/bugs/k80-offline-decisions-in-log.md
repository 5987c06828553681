# K80: the decision log omitted offline decisions

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The log had outcomes without decisions.
- **Cause.** `import_decision` did not log.
- **Fix.** It logs a decision when it is first reported.
- **Tests.** `test_decision_log_has_an_offline_decision_once`.
- **Cost.** None.
