# A holdout served nothing before its fixed offer's start

- **Found by** an independent tester (a model) of the operator's tools. An import postponed the offer, and 50 of 50 decisions had none.
- **Cause.** The other offers' period depended only on the fixed offers' ends.
- **Fix.** They get the next period in which no fixed offer is active. The catalogue changes when logged time passes a fixed offer's start.
- **Test.** `test_holdout_serves_the_other_offers_exactly_while_no_fixed_offer_is_active`.
- **Second find,** by a tester of learning. A holdout also served nothing while its fixed offer was on the blocklist or stale, or had
  ended while the store was offline. The coordinator knows none of that, and an offer has only one period.
- **Second fix.** The catalogue names the `fixed_offer_ids`, and the store derives the period after it has withheld offers. Stores on
  0.1 and 0.2 refuse that field, so it goes only to later versions. Tests: `tests/client/test_holdout.py`.
  A terminal that decides alone gets `substitute_offers` with its ranking.
- **Open** for offline stores on 0.1 and 0.2, which need two periods per substitute. They know one, and refuse a repeated offer ID. One period
  across both gaps would mix random offers into the fixed one's whenever a store is offline at its start, which is far more frequent.
  `test_offline_holdout_on_an_old_release_serves_other_offers_before_and_after_its_fixed_one` is expected to fail.
- **Cost.** A holdout downloads a new catalogue twice if it first arrives with an acknowledgement.
