# K595, K403: a campaign's record showed the previous campaign's rate

- **Found by** an independent tester (a model). An offer at 20%, and then at 4% for three days, was recorded as 18.6% (10.6% to 34.2%).
- **Cause.** An offer's walk had no change at a new start, a time bin could hold rows of both runs, and any earlier row counted as evidence.
- **Fix.** Each run and campaign begins a time bin for the offer, with more variance and odds of a jump in the step into it. An interval includes every rate that the rows since then
  allow, up to a jump's size. A recorded day without such rows has no rate. A campaign that differs only in its end begins with its first period.
- **Tests.** `test_record_of_a_campaign_has_only_its_own_evidence`, and the former expected failure about a returning offer.
- **Changed assertion.** A returning offer was asserted to be exactly as uncertain as an unmeasured one, which was the bug. It must now be less certain.
