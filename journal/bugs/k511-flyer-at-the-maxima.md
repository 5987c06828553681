# K511: at the documented maxima, a flyer took 42 s and stalled uploads for 14 s, and the estimator took 4.3 GB

- **Found by** an independent tester (a model), without a script. `benchmarks.large_chain --segments 256 --offers 9998 --capped 3000 --tagged 900 --payload 250` shows it.
- **Causes.** Each segment's catalogue was encoded, compared and compressed whole (K503). One round built those of all segments whose stores asked in it.
  The estimator held about six arrays of 32 levels for every pair of a segment and an offer.
- **Fix.** Segments share offers and compressed chunks ([design](../design/withdrawals.md)). A round spends at most 0.1 s on new hashes and patches, and answers the other
  requests first in the next one. The estimator integrates 20,000 pairs at a time, with the same result.
- **Result,** one replica and 512 held stores on five cores, before the limit on a round: the import takes 1.1 to 1.6 s, all stores have it after 6.3 s and a recall after 2.2 to 3.2 s,
  and the longest gap between uploads is 0.75 s.
- **Test.** `tests/coordinator/test_round_budget.py` and `tests/learning/test_revenue_parts.py`.
- **What remains.** A change costs a hash of each distinct catalogue, because stores name theirs by that: about 2 s in all for 256 of 4 MB. An upload from the last segment waits
  that long if all ask at once. The fit's own arrays still take about 2 GB there, and a cold fit 20 to 30 s. A capped flyer takes each store five replies: withdrawals,
  two parts, the notice of a grant, and the grant.
