# N104: a replica behind 1 Mbit/s never rejoins (open)

- **Found by** an independent tester (a model).
- **How it showed.** It received 30 MB in 240 s for a database of 3 MB.
- **Cause.** Inferred: the leader repeats appends of up to 1 MB, which fill the link, and the supervisor restarts the member for lack of progress.
- **Fix.** None tried yet.
- **Test.** None: it depends on timing.
