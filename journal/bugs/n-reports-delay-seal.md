# A redemption changed the time of a seal

- **Found by** two independent testers (models), of the clients and of privacy.
- **Symptom.** One redemption delayed an upload by 55 s on a slow link, and by up to 30 minutes if the agent's disk was slow at a terminal's `close()`. The coordinator sees that time.
- **Cause.** Refreshes and reports took turns on one connection, so a batch could make the terminal count as silent. A failed batch also closed the connection for decisions. The departure was sent only once the reports were confirmed.
- **Fix.** `ReportSender` has its own thread and connection, and polls the save progress with empty batches. The departure goes first, and starts the catch-up if the terminal was silent. `terminal.mjs` does the same. Reports now also reach an agent with an older view, and the list of unconfirmed batches is bounded.
- **Tests.** `test_reports_affect_neither_refreshes_checkouts_nor_the_departure` and its JavaScript twin, `test_departure_of_a_silent_terminal_leaves_time_for_its_backlog`, `test_reports_reach_an_agent_with_an_older_view`, `test_deliveries_are_bounded_while_the_agent_cannot_save`.
- **Cost.** One more thread, connection and request per second for each terminal. The agent no longer waits for a backlog that a closed terminal could not deliver. Reports still share the link's bandwidth, which docs/privacy.md lists as a limit.
