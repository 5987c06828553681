# K60: no model decoded on Python 3.14

- **Found by** independent testers (models).
- **Cause.** A field shadowed the module `demands` in a lazy annotation.
- **Fix.** Import the constant.
- **Tests.** `make test-newest-python`.
- **Cost.** None in the product. CI runs the client's tests twice.
