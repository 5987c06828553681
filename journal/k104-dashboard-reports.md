# The dashboard misreported offers and stores (K104 to K106, K111; partly fixed)

- **Found by:** An independent tester (a model) of the dashboard.
- **Symptom:** Without an active offer, gain and history vanished. One segment's offer led the chain. A single offer had
  a gain of ±17%.
- **Cause:** Rankings held only active offers, ignored how many stores serve one, and added errors that cancel.
- **Fix:** The offers served last are ranked, and history stops without an active offer. A chain-wide value is the mean
  over all stores. Open: an offer that ends beside active ones loses its estimate, and the stores' states (K105).
- **Test:** `tests/admin/test_rankings.py`, and expected failures in `tests/coordinator/test_estimates.py`.
