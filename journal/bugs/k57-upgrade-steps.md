# K57: the way back failed, and a slow clock stayed cut off

Found by independent testers (models) of the operator's tools. Neither 0.1 nor 0.2 could restore with the current
`changes.sqlite`. After `certificates renew`, a store with a slow clock still rejected an authority of 0.1.

**Cause.** Later releases write changes and columns that earlier ones cannot read. Renewal reissued only the replicas'
certificates.

**Fix.** `tools/convert_changes.py` writes the changes that the installed release supports in its format, and names the
others. Keeping a copy of the old file instead would have lost every later recall and revocation. Renewal signs the
authority again with the same key and an early start, so old and new `store.toml` files both work.

**Test.** `tests/compatibility/test_upgrade.py`. The changelog's steps and its way back were also run with both
releases' own programs.

**Cost.** Going back takes one more step.

**Later.** The way back now also moves `data` and `settings.backup` away, and removes the new settings. An old release refuses those, and would
leave files of the abandoned epoch, such as `etcd.replaced`, for a second upgrade to read.
