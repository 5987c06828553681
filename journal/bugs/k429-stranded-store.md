# K429: a store that was offline while all its URLs were retired was stranded without a warning

- **Found by** an independent tester (a model).
- **Cause.** A store learns URLs only from a view, so no message can reach one whose URLs are all dead.
- **Fix.** `addresses set`, `addresses reset` and `gateways remove` name the stores that have been offline for an hour, and the remedy. They need no confirmation,
  because they stop no URL of `store.toml`. The operator can still switch off the last one.
- **Test.** `tests/coordinator/test_address_consequences.py`.
- **Cost.** Those changes read every account once.
