# N605: a restored journal of 0.4.0 was billed twice

- **Found by** an independent tester (a model), as a regression of K428's fix: 59 prints for 30.
- **Cause.** Events of 0.4.0 carry no counts. That release replayed them into the day's last series, and this one into a new series.
- **Fix.** They continue the day's last saved series. Counts without an offer stay in the new one, because 0.4.0 did not make those of unreported coupons.
- **Test.** `test_journal_of_release_0_4_counts_once_after_a_restore`.
- **Open.** If the backup has no series of that day, 0.4.0 drew a random ID that the backup lacks, so the events still count twice, as they did in 0.4.0.
  The xfail case of the same test shows that.
