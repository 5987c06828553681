# K7: Delays could exceed the longest that a store could model

- **Found by:** an independent reviewer (a model), as a lead.
- **Symptom:** Windows go to 180 days, but the longest median delay was 12. A delay of 600 s raised the loss of a small
  chain from 0.56% to 6.55%.
- **Cause:** The parametric fit, see k2-k4-report-timing.md.
- **Fix:** The histogram's last bin ends after the longest window.
- **Test:** `tests/client/test_report_timing.py`.
- **Cost:** None.
