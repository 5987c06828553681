# The dashboard misreported offers and stores (K104 to K106)

- **Found by:** An independent tester (a model) of the dashboard.
- **Symptom:** Without an active offer, gain and history vanished, and an ended offer had no evidence. One segment's
  offer led the chain. Silent and exhausted stores were active, and new ones silent.
- **Cause:** Reports read the published models, which hold only current offers, and ignored how many stores serve one.
  The state had no time of enrolment.
- **Fix:** Reports read logged summaries, which outlast the model. An ended offer is fitted again when its rows change
  other than by eviction. The offers served last are ranked, and history stops without an active offer. A chain-wide
  value is the mean over all stores. Accounts record their enrolment.
- **Test:** `tests/admin/test_rankings.py`, `test_store_reports.py`, `test_dashboard.py` and
  `tests/coordinator/test_estimates.py`.
- **Cost:** One cold fit of the ended offers at a publication after their rows have changed.
