# K308, K309, K311, K331: dates, patterns, untrue output and public names

Found by independent testers (models), and by reading every command for the same kinds.

| Symptom | Cause | Fix |
|---|---|---|
| A campaign in Los Angeles ended at 16:00. An error advised `--date-order`, which the command lacked | Only the CSV commands had the date options | One decorator for every command that reads a date. A zone saved at `init` was rejected: `offers check` reads no configuration, and would disagree with `offers import` |
| JavaScript validators refused every ID | `\A` and `\Z` are Python's | The document converts them. The source keeps them, because Python's `$` accepts a final newline. The test runs Node.js |
| `offers add` and `stores import` printed "add", then failed, and printed it again after a conflict | The plan printed itself | They print after the cluster's answer |
| An added or resumed offer that has ended, or a campaign that has, read as success | | A warning |
| `confirm-new` counted its arguments. `--json` into a missing directory failed after the change | | The cluster's count; a check before the change |
| 0.004 printed as 0.00, 99.6% of a budget as 100%, and ε = 1.00004 as 1 | Fixed decimals | Two significant digits at least, and entered values in full. Unbounded decimals made a table overflow, so a number below 0.0001 has an exponent |
| `--host ::ffff:127.0.0.1` wrote unreadable files. `0.0.0.0`, `127.1` and `a..b` wrote files that name no host | A loose pattern | One parser for all `--host` options. Stored files are read as before |
| A `period_limit` of 0 or a value of 1e-300 was accepted | The documented minima were never checked | They are checked before logging |
| An enrolled `city;;` absorbed a new `city` | Enrolled spellings came first | A spelling without a final delimiter comes first |
| A load balancer failed the certificate check, and `write-configs` removed its URL | Certificates named only the Raft host | `public_names` in `admin.toml`. A URL with such a name stays; keeping every unknown URL would keep replaced replicas too |
