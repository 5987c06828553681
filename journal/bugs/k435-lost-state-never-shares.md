# K435: a store that lost its state directory never shared again

- **Found by** a review of the stated limits (a model).
- **Cause.** The database and `charges.backup` were in one directory. Without both, every earlier grant is charged to every customer.
- **Fix.** `StoreClient.open` and the agent keep a second copy beside store.toml, as the agent does with its token. An outdated copy only costs budget.
  It starts with a tag of the chain's authority, because another chain's epoch and sequence numbers would make the store refuse every reply.
- **Remainder.** If the disk with both is lost, or a copy meets a restored coordinator, nobody knows which customers were charged. Sharing again would
  then exceed some customer's budget in one of two histories that the store cannot tell apart. Only renewal helps. Earlier exports keep its totals.
- **Test.** `test_copy_beside_the_configuration_lets_uncharged_customers_share`.
- **Cost.** A second synced write at each grant, and customers' hashes in one more file.
