# "Chance best" ignored an unknown delay

- **Found by:** A lead of an independent tester (a model) of the reports.
- **Symptom:** An offer with a short window was the best with 100%, although the delay of another window was unknown.
- **Cause:** Only each offer's own error was drawn. The delay's error cancels within a window class, but not between classes.
- **Fix:** Each summary has that error, which is drawn once for each class. A single offer's unseen late share stays out, as the manual says.
- **Test:** `test_leader_is_not_certain_while_the_delay_of_another_window_is_unknown` and `tests/admin/test_rankings.py`.
- **Cost:** Each publication logs 9 more bytes per offer.
