# `holdout compare` misses the draw

**Found by:** an independent tester (a model) of the reports.

**How it showed:** With `FEDBANDIT_ADMIN_CONFIG`, `compare` did not find what `start` had written, and advised a new start.

**Cause:** `--draw` defaulted to the current directory.

**Fix:** It defaults to the directory of `--config`.

**Test:** `test_holdout_on_a_running_chain`.

**Cost:** A draw in another directory needs `--draw`.
