# A large catalogue cut terminals off from recalls

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With 9,990 offers whose IDs had 60 CJK characters, a Python terminal kept its old ranking and served a recalled offer.
  With such a ranking, both terminals also missed the recalls of an agent with an older view.
- **Cause.** The terminal and `coupons import` read at most 2 MiB of a reply, and the agent 1 MiB of a request to `/v2/allowed-offers`.
- **Fix.** Both limits derive from the limits on the number of offers and the length of an ID.
- **Test.** `test_terminal_obeys_a_recall_in_the_largest_catalogue`.
- **Cost.** A reply may have 10 MB, and that one request 4.5 MB.
