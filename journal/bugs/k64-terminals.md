# K64: a terminal went back to an older view or to a recalled offer

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After the agent stopped, or the terminal crashed, offline decisions had a lower version or served an offer that it had seen recalled.
- **Cause.** The ranking lagged decisions by a second, and its file by another half. A first fix compared versions, but the agent obeys a recall before it has saved the view, under the old version.
- **Fix.** Replies carry `offers_revision`. On a change the terminal fetches and saves the ranking before it returns, and never reports a newer version than the saved one.
- **Tests.** `test_terminal_faults.py`: `test_offline_decision_is_as_new_as_the_last_one`, `test_recall_without_a_new_version_reaches_offline_decisions`, `test_version_does_not_go_backward_after_a_crash`.
- **Cost.** One checkout per view waits for a second request and a write, within `timeout_s`. If the write takes longer and the terminal crashes first, it restarts with the previous ranking, whose version it had still reported.
