# A flipped bit in a single replica's snapshot position skipped entries

**Found by:** a developer (a model), who flipped each used bit of a small `log.sqlite3`.

**How it showed:** 6 of 3,864 flips gave a log that opened without committed entries. Another 116 raised `TypeError` or
`UnicodeDecodeError`, which a restore on that replica does not catch.

**Cause:** The snapshot's checksum covers only its state. With a higher position, the remaining entries are still consecutive,
and end at the stored position or before the snapshot.

**Fix:** A snapshot and the deletion of its entries commit together, so an entry at or before it is damage. That needs no new
format. Both exceptions become the usual `StorageError`.

**Test:** `test_flipped_bit_in_a_row_is_an_error_or_changes_nothing`, and the fault `flip_bit_on_single_replica`.

**Cost:** One indexed query at a start. Such a replica needs a restore.
