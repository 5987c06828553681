# Lifting a segment limit discarded the offer's evidence

- **Found by:** A lead of an independent tester (a model), reproduced in one process.
- **Symptom:** Rows from a small segment lost their weight when their offer was opened to all.
- **Cause:** An offer's frequency on a panel was measured against the stores that serve it today.
- **Fix:** The state keeps each offer's last 16 limits, and a slot is judged by those of its time.
- **Test:** `tests/coordinator/test_estimates.py`.
- **Cost:** Up to 16 past limits per offer in the state.
