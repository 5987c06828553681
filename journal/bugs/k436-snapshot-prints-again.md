# K436: a restored machine printed its quota again

- **Found by** an earlier independent check (a model), and recorded as a limit.
- **How it showed.** By reading: the copy detector cannot see a snapshot of the whole machine.
- **Cause.** Only an upload's sequence number showed the other state, and most stores rarely upload.
- **Fix.** A holder has a generation, which rises with a process's first checkouts and then hourly. Claims log the highest. A state that is told a higher one than its own forfeits. It [cannot be fixed offline](../design/cap-accounting.md#what-cannot-be-fixed), and a snapshot of the present generation passes.
- **Test.** tests/client/test_leases.py.
- **Cost.** It needs `upgrade finalize`. About one logged claim an hour for each store with an active print quota.
