# K58: A long non-ASCII store ID exceeded the file name limit

Found by independent testers (models) of platforms and of the operator's tools. `stores import`, `write-configs` and
`coupons split` failed with "File name too long".

**Cause.** Percent-encoding takes up to 12 bytes per character.

**Fix.** A name above 255 bytes is cut and ends in a digest. Shorter names are unchanged.

**Test.** `tests/admin/test_deployment_files.py`: `test_store_with_a_long_encoded_id_gets_its_files`.

**Cost.** Such a name shows only the start of the ID.
