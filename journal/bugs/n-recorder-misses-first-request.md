# The fault tests could miss a restarted store's first request

- **Found by** a developer (a model), in one fault run: a store reported an exhausted budget with, as the checker saw it, 82 million nanoepsilon left.
- **Cause.** The store was right. It had reserved a pending increment before its constructor returned, so the recorder had no status to read,
  and the checkers took the request for a probe's.
- **Fix.** The recorder waits for the client. No checker changed, and they now see those requests too.
- **Test.** `tests/faults/test_recording.py`.
- **Cost.** None: only the harness changed.
