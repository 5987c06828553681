# K510: without gateways, `addresses reset` moved no store

- **Found by** an independent tester (a model).
- **Cause.** The URL that had delivered the last view came before those of `store.toml`. With an empty list it was first, and delivered every later view.
- **Fix.** With an empty list it comes last.
- **Test.** `tests/client/test_failover.py`.
- **Cost.** A store whose `store.toml` has only dead URLs tries them again every few replies.
