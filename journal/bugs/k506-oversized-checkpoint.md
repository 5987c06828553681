# K506: a checkpoint over 8 MiB stopped masked uploads for good

- **Found by** an independent tester (a model), with offer IDs of 56 Japanese characters.
- **Cause.** A checkpoint was limited in rows. The aggregator accepts requests of 32 MiB and repeats the memo in its reply, but the coordinator read only 8 MiB.
- **Fix.** Checkpoints are limited in bytes, and the coordinator reads any reply to a request that the aggregator accepts. So a chain that is stuck goes on once its leader is upgraded.
- **Test.** `test_parts_are_bounded_in_bytes_and_wait_for_the_finalization` and `test_largest_batch_with_the_largest_segment_fits_a_request_and_a_reply`.
- **Cost.** Until `upgrade finalize`, totals above 2 MB get no checkpoint, which was 50,000 rows.
