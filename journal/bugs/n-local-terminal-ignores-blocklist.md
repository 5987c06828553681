# A terminal on the agent's machine read the blocklist only with a loopback URL

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With the agent's LAN address as its URL and the agent down, a terminal served a blocked offer.
- **Cause.** Both terminals recognized their own machine only by a loopback address.
- **Fix.** They also recognize its other addresses and its host name.
- **Tests.** `TestAgentUrlWithoutLoopback`.
- **Cost.** A Python terminal on another machine makes one failing `bind` every 0.5 s.
- **Limit.** Other DNS names need `blocklist_path`. Resolving them would make offline decisions depend on DNS.
