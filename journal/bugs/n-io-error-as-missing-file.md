# Terminals took an I/O error for a missing file

- **Found by** an independent tester (a model) of the clients, for the state file. A search for the same mistake found the other cases.
- **Symptom.** After one `EIO` at its start, the JavaScript terminal overwrote its saved ranking and 100 of 100 reports, and logged nothing.
  After an `EIO` on the agent's directory, both terminals served blocked offers offline. After one on `terminals.txt`, the agent did not await a silent terminal.
- **Cause.** `fs.existsSync` and `os.access` are false for every error, and the example treated each error of `fs.promises.access` alike. The agent read its file once.
- **Fix.** Only `ENOENT` and `ENOTDIR` mean missing. A terminal skips the agent's blocklist only if the directory is missing or forbidden.
  The state file and `terminals.txt` are read again after an error, as the Python terminal's and the store's states are.
- **Tests.** `test_javascript_terminal_keeps_its_reports_after_read_errors_at_the_start`, `test_terminal_ignores_only_a_forbidden_blocklist`
  and its JavaScript version, `test_one_read_error_at_the_start_does_not_forget_a_silent_terminal`.
- **Cost.** An unreadable file delays the JavaScript terminal's start by 0.3 s, and the agent's by 1.3 s.
