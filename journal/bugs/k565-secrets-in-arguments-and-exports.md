# K565, K439: secrets were on a command line, and a token's hash was a credential

- **Found by** an independent tester (a model). `ps` showed `memo_key` and the aggregator's token. A viewer's export had every `token_hash`, which a gateway could relay as the store.
- **Cause.** `run_child` passed settings as an argument. A gateway hashed the token, so the replica had to accept the hash.
- **Fix.** Settings go through the child's socket. Only an admin's API request gets the hashes. Gateways relay the token, and from cluster version 6 a link that cannot is refused. [Secrets](../design/secrets.md) lists the rest.
- **Test.** `tests/admin/test_secrets.py`, `test_hash_of_a_token_from_a_backup_is_no_credential`.
- **Cost.** 50 bytes and one SHA-256 in a replica's worker for each relayed request.
