# `coupons import` skipped the decision log, and changed the agent's token

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Imported outcomes were never logged. After an import into a deleted state, every terminal got 401.
- **Cause.** The command opened the store without its log. It also created a state, and the agent then restored its token only into a new one.
- **Fix.** The state keeps the log's path of the last start. The command refuses a missing state, and a log that it cannot open.
- **Tests.** `test_import_into_a_stopped_store_appends_to_its_decision_log`, `test_import_creates_no_state`.
- **Cost.** One more section in the state. An import needs a store that has run once, and its log.
