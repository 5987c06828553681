# A padding delayed a snapshot beyond a second, and a skipped one showed its running time

- **Found by** an independent tester (a model) of the clients, as a lead. A developer (a model) found the timing leak in the same code.
- **Symptom.** Without any load, saves were up to 1.003 s apart with 60 offers, 1.06 s with 1,000 and 1.2 s with 5,000.
  If a held request ended just before a snapshot, a commit that took 5 ms longer delayed the next request by those 5 ms.
- **Cause.** No snapshot runs within a padding. After a held reply, the snapshot was instead taken early, and after the step had
  read the clock for its wait.
- **Fix.** A step whose padding delays a snapshot by over 70 ms saves within that padding. After a held reply, the delayed
  snapshot has a padded step of its own.
- **Tests.** `test_snapshot_times.py`.
- **Cost.** At most one more snapshot per request. After about 6% of held replies, the next request is 0.9 s later.
- **Left to the [event journal](../design/event-journal.md).** With 10,000 offers, a view's padding alone lasts over a second. A shorter one
  would show the running time. A thread without CPU time saves late too. Only a `record_outcome` that waits for it could prevent that.

## A failed fix for large views

`bc0e1a9` took further snapshots at public times within a long padding, and one before a reply over 50 kB. On a real store with 10,000 offers,
delays over a second fell from 14 to 1. It was undone, because an independent tester (a model) found that it leaked a redemption:
with 15 ms per write, the next request came after 2.19 s with one (7 of 8 runs), and after 2.44 s without (8 of 8).
A commit over `QUICK_IO_TIMEOUT_S` consumed an overdue slot of the grid, which otherwise delayed the request by one padding.
A fix must consume those slots whatever a commit's duration, and needs a test with a database worker.

If each fsync also takes 1.2 to 2.5 s, saves after such a view are up to 2 s apart.
