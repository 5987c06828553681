# K528: corrected tags stranded 80% of a cap

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 200 prints of 1,000. A second kind of cap stranded 65%.
- **Cause.** No check compared a change with who holds the quotas. A tranche of one cap also chose its stores without regard to the other.
- **Fix.** A change of an offer's limits, of stores or of the holdout names the prints that would stay unused, and needs confirmation from 10% of the cap. A tranche of one cap goes to the stores of the last one. Returning quotas [was rejected](../design/cap-accounting.md#options).
- **Test.** tests/coordinator/test_cap_consequences.py.
- **Cost.** A change of a granted offer's limits reads every account once before it is logged.
