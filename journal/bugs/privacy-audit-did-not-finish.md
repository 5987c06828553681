# The privacy audit did not finish, and one of its cases could not fail

| Symptom | Cause | Fix |
|---|---|---|
| `hold-time` seemed to hang, without output | Its trial waits for a commit, and commits had been deferred to every 10 s. 800 trials of 11.7 s, twice | The trial serves enough checkouts to force a commit in the next slot, and six run on each core. 88 s on three cores. Progress is printed every 20 s |
| The other cases took 3.5 core-hours | About half of a trial's time in virtual time was the file system's, and each worker repeated the search for the worst case | State in `/dev/shm`. Workers fork after the search. Planted cases with a large bound have fewer trials; the others keep theirs |
| Two of three "unpadded controls" showed no leak | They are no controls. Without padding, the client must still show none. The third, with 0.139, was the failure | The table prints what each case expects, and its verdict |
| `planted-padding-time` gave 0 on a loaded machine, so `padding-time` could not have failed there | The planted bug shows a step's length modulo 1 ms, and that length varied by more | Each step's work ends 30.0 or 30.4 ms after its reply. 3.59 |
| Histories with different numbers of values were scored on their common prefix | A planted bug of the caps changes that number, which had raised an error | The likelihood of another length is 0, so the exact loss is infinite |
| Only the size of a download request was compared | It now has fields of quotas | Its checksum is a feature |

**Not explained: the 0.139 of `sampler-time-unpadded`.** Two later runs of the unchanged case gave 0. A rank test on 400 trials per input
once found the slow input 0.2 ms *faster* (p = 2e-5), and twice found nothing (0.26, 0.65). The secret is about 0.1 s of CPU time before the client is created,
and nothing is drawn afterwards, so the likely cause is the scheduler's memory of that work. A busy loop of that length did not confirm it (p = 0.22).
A real draw changes a block's duration by far less, and `block-time`, which observes that duration exactly, finds nothing. The case was left as it is, and can fail again.
