# K64, K65, K68, K79, K82, K83: terminals served older views and lost reports

- **Found by** independent testers (models).
- **Cause.** Durability was inferred from a delay, the ranking lagged decisions, and the network loop could die or never end.
- **Fix.** The agent confirms synced snapshots, a newer decision refreshes the ranking first, and each pass is bounded and survives errors. Codes ignore hyphens, and long eligibility lists are trimmed.
- **Tests.** `test_terminal_faults.py`.
