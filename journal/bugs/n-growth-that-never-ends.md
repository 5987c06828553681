# Growths that never ended, and snapshots that stopped the cluster

- **Found by** an independent tester (a model). The table has six cases.
- **Cause.** See the table.
- **Fix.** See the table.
- **Test.** `tests/admin/test_growth.py`, `tests/replication/test_chunk_pacing.py`, `test_three_voters_restart_while_a_growth_to_five_has_promoted_nobody`.

| Symptom | Cause | Fix |
|---|---|---|
| New replicas waited for good with another `data_directory` | Their marker was in `data` | Founders always use `data` |
| The same after `replicas replace` | It archived the marker | It writes one if the first replica says that it has not grown |
| A restore on a new host ran while the first replica served | A single replica had no control port | It has one |
| Three intact voters could not restart while a growth to five waited | Four logs of five members were required | Three logs that show only each other as voters suffice: two of them would have stored a promotion, and at most one is old. The Spin models were not extended |
| At 1 Mbit/s the genesis never arrived, and at 2 Mbit/s each snapshot stopped uploads for 85 s | Eight chunks at once, and a restart from the first after a timeout | The window starts at one chunk, and shrinks when chunks queue. A repeated snapshot skips its stored prefix |
| `replicas replace --host` forgot `--link-port` | The port was assigned anew | A chosen port is kept |
