# `aggregator connect --replace` did nothing without `memo_key`

- **Found by** an independent tester (a model) of the operator's tools. The command exited with 0, and no masked increment was merged again.
- **Cause.** It logged the change only if a `replica.toml` named another aggregator.
- **Fix.** `SetAggregator.previous_key` is optional. Without it, the command first checks that the new aggregator has no batches,
  because a state from 0.2 cannot tell whether it has merged them.
- **Test.** `test_aggregator_is_replaced_without_its_key`, and the lost key in `tests/aggregator/test_processes.py`.
- **Cost.** In that case, the operator's machine must reach the aggregator.
- **Also.** Until its replay, a restored chain took its aggregator as unused. A change then needs `--replace` too.
