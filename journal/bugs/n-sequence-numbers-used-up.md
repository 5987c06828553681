# A stolen token could use up its store's sequence numbers

- **Found by** an independent tester (a model), as a lead. After a grant of 2³¹ − 1, the store's next reservation was malformed for ever.
- **Cause.** Any higher number was granted.
- **Fix.** A number may skip to at most 2²⁹ above the ledger's bound. The refusal is `too_early`, because that bound follows logged time.
- **Test.** `test_store_shares_after_another_client_took_the_highest_sequence_number_that_it_could`.
- **Cost.** One byte per logged reservation. A stolen token can still spend its store's budget, as a clone does.
