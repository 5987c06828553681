# K421 to K424: what the fault checkers excused after restores and copies

- **Found by** earlier fault runs and reviews, which had recorded it as a limit. Three excuses had followed failing runs, and a second restore could skip an increment silently.
- **Cause.** See each case below.
- **Fix.** K423 is fixed, K422 in part, and K424 is checked. K421 has no fix.
- **Test.** `test_increments_without_a_reply_count_after_restores_and_copies`, `test_no_resend_is_taken_as_merged_unless_it_is_after_further_restores`, `test_checker_reports_a_wiped_store_that_waits_less_than_a_period_after_a_restore`.

**K422.** An upload lost its reply, a restore lost the merge, and a snapshot took its number. The store took `conflict` as final. If its process has sent the
bytes, it now resends them, and the coordinator merges both increments. Two cases stay excused:

- *The store has restarted.* Its disk says "granted", whether it crashed before or after sending. No write can be atomic with a send. If the bytes have not left,
  sending them now charges customers whom the snapshot has charged too. Privacy goes before an increment that the store never saw acknowledged.
  A record after the first attempt would narrow this window, but not close it.
- *It is masked.* The aggregator's watermarks identify it by its number. That could be changed, and was not.

**K423.** Once a number's digests were evicted, only the *last* restored epoch's first new grant made a resend suspect. The state now keeps, for each store, the
epoch that first granted each run of numbers. A resend from another epoch is refused as `conflict`, never answered as merged. It takes effect with the first epoch that begins
at cluster version 6, and costs a pair of integers per store and restore. Beyond 32 shared numbers, the refusal remains.

**K424.** The checker now excuses a lost grant's cost only if the store sealed a whole period after that increment. 300 random histories passed.

**K421, why no fix exists.** Store A holds a grant, a restore loses it, a snapshot B that never knew it charges the same customers, and A uploads.
Take the same history, except that A's upload left directly after the grant, and the network delivers it late. A must upload at some time after a valid grant, and B and the
restored coordinator see the same in both histories, so they act the same. Whoever reads the network gets both increments in either. Asking for a fresh grant first only moves
the moment after which a restore goes unnoticed. This is the limit of a snapshot that no record knows.

An independent tester (a model) found the proof for K421 sound, in that no protocol closes the window. Renewing an old epoch's grant before the upload would narrow it, which is not done.
