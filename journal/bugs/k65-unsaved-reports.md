# K65: terminals deleted reports that the agent had not saved

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Outcomes were lost when the agent crashed or had a full disk.
- **Cause.** Durability was inferred from a delay. `coupons import --agent`, `close()` without `state_path` and `terminal.mjs` did not wait at all.
- **Fix.** The agent reports its process and its started, written and synced snapshots. Reports are kept, and an import runs, until they are synced. `close()` raises if none is saved. A deleted terminal file is written anew.
- **Tests.** `test_terminal_faults.py`, `test_terminal_state.py`.
- **Cost.** An import through the agent takes up to 30 s.
