# Exclusions from a late copy did not reach the estimator

- **Found by** an independent tester (a model) of the core. The chain reported 27.6% for a true 5% until the next operator change.
- **Cause.** A copy of the settings that only filled a gap between repeated changes left `change_count` as it was, and the estimator caches on that.
- **Fix.** Such a copy counts as a change of the new epoch, like any copy that is combined with newer changes.
- **Test.** `test_late_copies_fill_the_gaps_between_repeated_changes`.
- **Cost.** None.
