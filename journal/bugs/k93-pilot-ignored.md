# K93: A small pilot was ignored

- **Found by:** An independent tester (a model) of campaigns.
- **Symptom:** 100 running stores of 4,000 got the weight 0, and `offers rank` showed the prior with a fresh evidence
  age.
- **Cause:** A panel's density was measured against all enrolled stores, and the reports counted rows whatever their
  weight.
- **Fix:** Only stores with a contact within seven days count, and the faulty 1% refers to those. The state records each
  store's first contact, so a panel is judged by the chain at its arrival. The estimator logs a summary of each offer
  with its models, and the reports show a rate only for an offer whose rows have weight. A pilot that 0.2.0 had already
  rolled out stays without weight, because its contacts have no first time.
- **Test:** `tests/coordinator/test_estimates.py` and `tests/learning/test_changing_chain.py`.
- **Cost:** Each publication logs 11 more bytes per offer and segment.
- **Open:** The pilot that 0.2.0 had rolled out.
  `test_pilot_keeps_its_weight_if_the_other_stores_connected_before_the_upgrade` is expected to fail.
- **Attempt:** The upgrade dated each store by its oldest row or its last view. The test passed, but the earlier chain then consisted of its uploaders.
  An independent tester (a model) showed that off-panel rows of 1% of the stores raised a rate from 7% to 30% in any upgraded chain, so it was reverted.
- **Also open:** After the restore of a backup from before the pilot, its rows are resent behind later ones, and count as backdated (found by the same tester).
  Judging each row at its own time fixed that, and failed `test_faulty_stores_cannot_backdate_rows_into_the_pilot`. The copies of the settings date only
  a store's last grant. `test_pilot_keeps_its_weight_if_it_is_resent_after_the_rollout` is expected to fail.
