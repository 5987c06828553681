# K99: A segment without uploads lowered the rates

- **Found by:** An independent tester (a model) of the dashboard.
- **Symptom:** A true 11.7% showed as 3.9% in that segment. In one process, 600 warm passes gave 0.4 to 0.8 of the
  truth.
- **Cause:** Evidence fixes only the sum of offer and segment effects, and each pass shifted some into the segments.
- **Fix:** The segment effects are centred after each pass. Warm and cold fits then agreed within 1%.
- **Test:** `tests/learning/test_changing_chain.py`.
