# K109: A short demo named opposite winners

- **Found by:** An independent tester (a model) of the dashboard.
- **Symptom:** The headline and the tiles of a 15-second demo disagreed. The aggregator ignored `--port`.
- **Cause:** The headline compares shares of the value, and the tiles absolute regret. The simulator draws its own
  checkouts, so the two had different totals.
- **Fix:** The comparators' regret is scaled to the value of the fleet's checkouts. The aggregator's ports follow the
  coordinator's.
- **Test:** `tests/demo/test_command.py`.
