# A slow read or one read error at the start discarded the saved state

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The store started without its view, served a recalled offer and saved nothing.
- **Cause.** Only `load_records` was retried. The engine's constructor then read the releases without a retry, and with the timeout of K74's fix. `charges.backup` and the check after a `touch` of the database had no retry either.
- **Fix.** The whole construction runs without a timeout, under `retry_read`, which the other two reads use too.
- **Tests.** `test_slow_read_at_the_start_keeps_the_state`, `test_error_in_any_one_read_at_the_start_keeps_the_state`, `test_one_read_error_does_not_discard_the_backup`, `test_read_error_after_a_touch_keeps_the_log`.
- **Cost.** A disk that hangs at the start blocks `open`, as it did in 0.2.0.
