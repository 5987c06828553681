# K437: a cap for a running offer ignored earlier prints

- **Found by** an earlier independent check (a model), and recorded as a limit.
- **How it showed.** The prints exceeded the cap, without a warning.
- **Cause.** Nobody knows the earlier prints.
- **Fix.** The change needs confirmation, and gives a warning before the start.
- **Test.** tests/coordinator/test_cap_consequences.py.
- **Cost.** Scripts that do this need `--confirm`.
