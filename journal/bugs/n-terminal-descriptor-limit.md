# A terminal raised `OSError` without a free file descriptor

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** At `RLIMIT_NOFILE`, one checkout a second raised. Release 0.2.0 decided all.
- **Cause.** The test for a closed connection created an epoll descriptor.
- **Fix.** It peeks at the socket instead.
- **Tests.** `test_terminal_decides_without_a_free_file_descriptor`.
- **Cost.** None.
