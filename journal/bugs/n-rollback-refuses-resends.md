# The way back to 0.2 silently lost increments after a budget was lowered

- **Found by** an independent tester (a model) of the operator's tools. None of three acknowledged increments was merged again.
- **Cause.** The lower limit was repeated before the resends, and 0.2 applies limits to resends.
- **Fix.** `tools/convert_changes.py` warns of a changed budget, and `tools/convert_backup.py` refuses a lowered one without `--lowered-budgets`.
  `revert` keeps each store's highest limits. There is no default: 0.2 has one limit for resends and new increments, so either choice has a loss.
- **Test.** `test_conversion_of_a_lowered_budget_needs_a_choice`.
- **Cost.** With `revert`, stores can spend the higher budget until the operator lowers it again.
