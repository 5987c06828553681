# K60: no model decoded on Python 3.14

- **Found by** independent testers (models).
- **Cause.** A field shadowed the module `demands` in a lazy annotation.
- **Fix.** Import the constant.
- **Tests.** `make test-newest-python`.
