# K533: a hard link or a `chmod` forfeited all quotas (also K420 and K460)

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** After `cp -al`, the original store printed no capped offer.
- **Cause.** A marker was identified by its change time. The birth time had been rejected, because a linked or moved marker keeps it.
- **Fix.** A marker also matches by its own and its directory's inode and birth time, if it is empty. Deleting a marker that has another link first extends it, so a linked backup expires with it. What remains is a marker that somebody moves out of a running store's directory, and back beside an older database.
- **Test.** tests/client/test_cap_delivery.py.
- **Cost.** Two `statx` calls for each marker. Without birth times, nothing changes.
