# A new segment changed the order of ended offers

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After a campaign's end, 200 stores joined 100 in a new segment. Every value per checkout fell to a third. One exclusion then
  made an offer with a rate of 28% the leader, at 98%, over one with 51%.
- **Cause.** An ended offer got no cell for the new segment until something else refitted it, and the chain's ranking took a missing cell for "not served".
- **Fix.** The share of stores that serve an offer comes from the catalogue. A change of the segments that have stores outdates each summary whose rows are still in the table.
- **Tests.** `test_new_segment_keeps_the_value_per_checkout_of_ended_offers` and `test_new_segment_ranks_all_ended_offers`.
- **Cost.** A new or emptied segment refits the ended offers once.
