"""A black-box check of docs/promises.md that shares no code with tests/faults. See journal/design/promise-check.md."""
