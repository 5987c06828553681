# K68: `Connection: close` ended a terminal's threads

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Later outcomes were lost without an error.
- **Cause.** An `AttributeError` ended the network thread, and the storage thread with it.
- **Fix.** `BackgroundTask` runs the network, storage and blocklist steps apart, survives errors, and reports a step that hangs. `record_outcome` takes no lock, so a signal handler can close the terminal.
- **Tests.** `test_terminal_survives_replies_that_close_the_connection`, `test_status_shows_a_failed_or_hung_save_and_the_thread_survives`, `test_close_saves_from_any_line_of_record_outcome`.
- **Cost.** A third thread.
