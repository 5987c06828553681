# Terminals served a recalled offer while their agent had an older view

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The agent restarted with an empty, read-only state directory. It obeyed a recall, and its terminals never did.
- **Cause.** An agent never uses an unsaved view, so it cannot catch up. A terminal dropped every reply of an older agent.
- **Fix.** Such a terminal fetches `/v2/allowed-offers`, from the agent's newest catalogue. Unless that catalogue is older than
  the terminal's own, it limits the ranking, and is saved with it. `terminal.mjs` does the same.
- **Tests.** `test_terminal_obeys_the_recalls_of_an_agent_with_an_older_view` and its JavaScript twin.
- **Gaps that the next tester found.** The agent's blocklist has no version, so it now applies from any reply. A terminal also forgot
  a recall when its agent returned with the view from before it; the agent must now reach the recall's version.
  Tests: `test_terminal_obeys_the_blocklist_of_an_offline_agent_with_an_older_view`, `test_terminal_keeps_a_recall_that_its_agent_has_forgotten`.
- **Cost.** After the repair of such an agent's disk, terminals can decide alone until its next download.
