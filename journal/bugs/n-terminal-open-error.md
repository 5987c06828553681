# One I/O error kept a Python terminal from starting

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `ConfigurationError: cannot open state_path`, after one `EIO` in the first calls on the file.
- **Cause.** The load of the state was retried, but not the first opening.
- **Fix.** The opening has the same retries.
- **Test.** `test_terminal_starts_after_one_error_while_it_opens_its_state`.
- **Cost.** An invalid `state_path` is refused 0.3 s later.
