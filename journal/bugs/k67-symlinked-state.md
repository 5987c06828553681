# K67: a crash lost the log of a symlinked state file

- **Found by** independent testers (models).
- **Cause.** The store looked for the log beside the link.
- **Fix.** Resolve the link.
- **Tests.** `test_storage.py`.
- **Cost.** One `realpath` per connection and reader.
