# The way back shifted the budget period, and left an increment unmerged

- **Found by** an independent tester (a model), as a lead. A shorter renewal period raised the index from 0 to 5.
  A longer one lowered it from 4 to 0: the store renewed its budget, and its resend was refused until period 3.
- **Cause.** 0.2 repeats every change at the backup's time, and no change can set a period's index.
- **Fix.** `tools/convert_backup.py` applies the changes to the backup, and takes the indexes from the operator's copy of the settings.
- **Test.** `test_converted_backup_keeps_the_period_index_after_changes_of_the_renewal_period`.
- **Cost.** One more command. 0.2 counts periods from the chain's creation, so the current one ends at another time.
