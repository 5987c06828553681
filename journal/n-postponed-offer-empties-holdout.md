# A holdout served nothing before its fixed offer's start

- **Found by** an independent tester (a model) of the operator's tools. An import postponed the offer, and 50 of 50 decisions had none.
- **Cause.** The other offers' period depended only on the fixed offers' ends.
- **Fix.** They get the next period in which no fixed offer is active. The catalogue changes when logged time passes a fixed offer's start.
- **Test.** `test_holdout_serves_the_other_offers_exactly_while_no_fixed_offer_is_active`.
- **Cost.** An offer has one period, so a store that is offline from before a fixed offer's start serves nothing after its end.
- **Open.** The other offers would need two periods. Stores on 0.1 and 0.2 refuse both a new field and a repeated offer, and a store cannot
  derive the second period, because the first replaces the offer's real end. A fix needs one catalogue format per client version, and was not tried.
