# K547: events were billed on the wrong day

Found by independent testers (models), with real agents and terminals. The tests are in tests/client/test_bills.py.

| How it showed | Cause | Fix |
|---|---|---|
| A store without a view counted by the UTC date | Only a view had the time zone | Enrolment writes it to `offers.initial`. Not to store.toml, where 0.4.0 refuses an unknown key. `stores write-configs` adds it to existing stores' files |
| An offline print got the day of its redemption | The outcome's ID created the decision, and the real report was a duplicate | Such a decision is provisional, and only its report counts the print and corrects a misread offer. A first fix counted it and moved it later, which billed a forgotten decision twice (N203) |
| After 5 days of downtime, the journal's events got the day of the restart | The replay used the new campaign offset | Each event has its day. The log and 0.4.0's events use the saved offset. A withdrawal uses the day of its checkout |
| The decision log had the time of the import | It ignored the terminal's time | It has the same times as the totals |
