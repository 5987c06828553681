# K575, K452: one flipped bit made a restore pause the wrong offer

- **Found by** an independent tester (a model). The restore counted the damaged record as repeated.
- **Cause.** The rows of `changes` had no checksum.
- **Fix.** A second table has a CRC-32 for each. A restore names a record that fails it, and does not repeat it. A damaged copy of the settings no longer discards the other copies.
- **Test.** `test_damaged_record_is_named`.
- **Format.** The new tables raise no version, so 0.4.0 still uses the file. Its own records have no checksum.
