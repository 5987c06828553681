# A damaged state file stopped `terminal.mjs`

- **Found by** an independent tester (a model) of the clients, as a lead.
- **Cause.** The constructor did not catch the error of parsing the file.
- **Fix.** Like the Python terminal, it logs the error, keeps the file and decides without saving.
- **Test.** `test_javascript_terminal_with_a_damaged_state_decides_and_keeps_the_file`.
- **Cost.** Such a terminal has no offer until it reaches its agent.
