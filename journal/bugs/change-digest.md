# One token rotation crashed every replica, every restart and the restore

- **Found by** an independent tester (a model): one store `pilot`, an import of 120,000 ascending IDs, then `stores rotate-tokens`.
- **Cause.** `compute_change_digest` encoded with msgspec's `order="deterministic"`. For that key order its sort took 0.3 s at 12,000
  keys and 5.5 s at 50,000, and ended in SIGSEGV at 60,000. The digest is computed while the command is applied, so the crash was in the log.
- **Fix.** Python sorts the keys first. Code point order is the byte order of UTF-8, so the digest is the same, and an existing log
  replays to the same receipts. It was the only use of that option.
- **Test.** `tests/coordinator/test_change_digest.py`. It also fails if a change gains a nested dictionary or a set.
