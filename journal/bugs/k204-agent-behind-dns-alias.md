# K204: a terminal on the agent's machine ignored the blocklist if its URL was a DNS alias

- **Cause.** A terminal judged from its URL whether the agent was local, and must not resolve names while it is offline.
- **Fix.** The agent compares the two addresses of the connection, and sets `is_local` in the ranking, which terminals save.
- **Rejected.** The same check in the terminal: each language would need its own, and Node.js's `fetch` does not show the peer's address.
- **Cost.** Behind a proxy on the agent's machine, every terminal counts as local. It reads the agent's path on its own machine,
  where a missing directory withholds nothing.
- **Tests.** `test_terminal_reads_the_blocklist_of_a_local_agent_with_a_dns_alias`, and its JavaScript twin.
