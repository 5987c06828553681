# Higher rates at weekends erased the evidence of weekdays

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** With 2.5 times the rates on two days of seven, 45% of Monday's checkouts got a worse offer, against 15% in
  0.2.0.
- **Cause:** The fix of K5 took every bucket below 55% of the later rates for an outage, and the peak of any offer for a
  fall.
- **Fix:** Such a bucket's exposure is scaled, and only offers with almost no redemptions lose weight. A peak counts
  relative to the leader's.
- **Test:** `test_weekends_with_higher_rates_do_not_erase_the_evidence_of_weekdays`.
- **Cost:** Over 14 seeds, stores earn 98% of the optimal value, as without any treatment of outages. With five
  times the rates at weekends, 3 of 14 still earned under 90%. See n-common-level.md.
