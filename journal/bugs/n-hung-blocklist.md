# A hung blocklist stopped starts, and the checkouts of `terminal.mjs`

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With 4 s per access to the list, an offline checkout in Node.js took 16 s. The Python clients waited for it at their start.
- **Cause.** Those reads ran in the caller's thread.
- **Fix.** They run in the background, like the Python clients' later ones. After 5 s, every offer is withheld until the read returns.
- **Tests.** `test_javascript_checkout_does_not_wait_for_a_hung_blocklist`, `test_store_starts_although_its_blocklist_hangs`,
  `test_terminal_starts_although_its_blocklist_hangs`.
- **Cost.** `terminal.mjs` reads the list every second, also while it is connected.
