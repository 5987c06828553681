# `terminal.mjs` ignored a blocklist line with an invisible character

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The agent withheld an ID that was pasted with U+200E, and the Node.js terminal served it offline.
- **Cause.** The example kept format characters, and knew fewer line separators than the agent.
- **Fix.** It splits and normalizes lines as the agent does.
- **Test.** `test_javascript_terminal_reads_the_blocklist_like_the_agent`.
- **Cost.** One more regular expression per line.
