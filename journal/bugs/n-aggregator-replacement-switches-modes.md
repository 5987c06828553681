# Replacing the aggregator switched every local store to distributed privacy

- **Found by** an independent tester (a model), with the manual's steps. Such a store then adds 1% of the noise variance.
- **Cause.** `stores set-privacy distributed` without IDs selected all stores, and no command replaced only the key.
- **Fix.** In a chain that mixes the modes, it selects only the masking stores and names the others. `--all` switches those too.
- **Test.** `tests/admin/test_commands.py`, after its switch of one store to local privacy.
