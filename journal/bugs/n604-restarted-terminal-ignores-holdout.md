# N604: a terminal that restarted offline ignored a new holdout

- **Found by** an independent tester (a model), as a regression of K550's fix: 0 of 20 prints had the fixed offer.
- **Cause.** To write less, a terminal kept its saved lists while they had the same offers. A holdout differs only in the order.
  The JavaScript terminal had the same mistake.
- **Fix.** Both reuse saved lists in another order only if both orders are learned ones (they have `level_ranks`) of the same store.
- **Test.** `test_restarted_terminal_has_the_order_of_a_changed_holdout`, for both terminals.
- **Cost.** One write of the lists when a holdout starts, ends or changes its order.
