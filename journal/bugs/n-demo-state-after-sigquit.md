# The demo left its state after SIGQUIT

- **Found by** an independent tester (a model) of the reports, as a lead.
- **Cause.** Only SIGINT, SIGTERM and SIGHUP ran the cleanup.
- **Fix.** SIGQUIT does too.
- **Test.** `test_no_process_outlives_an_interrupted_demo`.
- **Cost.** SIGQUIT dumps no core.
