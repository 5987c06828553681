# K549, K551, K455 and K456: the three clients answered differently

Found by independent testers (models). Each client had its own tests. tests/client/test_three_clients.py now runs one table against all three.

| How it showed | Fix |
|---|---|
| The Node.js terminal served a blocked offer once the list's directory was a dangling link, and read lists of any size | It follows the rules of `Blocklist`, and keeps the path that it has found. A list that is not UTF-8 still withholds everything, which is stricter |
| Its queue had no limit | 200,000 reports, as in Python |
| `console.error` blocks on a console that nobody reads | One asynchronous write at a time, and each message once a minute |
| It queued any text of up to 128 characters | It checks the ID's form or the check digit |
| A key with a lone surrogate, or one above 1 MiB, disconnected a terminal | Terminals send its SHA-256. Refusing it would have raised into checkouts that `StoreClient` decides |
| A long scan raised in `TerminalClient` and gave 400 at the agent; a decision ID with a line ending was unknown | All trim white space and return `UNKNOWN` for other text |
| The agent refused `bearer`, trailing spaces, a query, the absolute form, chunk extensions and trailers | It accepts them (`test_valid_forms_of_a_request_are_accepted`) |
| From Python 3.14 on, `Path.exists` hides I/O errors, and the agent drew a new token | `has_file` and `is_link` raise, in the client, and wherever a replica or a command would replace or skip a file that seems missing (`test_io_error_does_not_replace_the_token`) |
| An outdated system database overrode `tzdata` | The newer version applies. A database without a version counts as older (`test_newer_time_zone_database_applies`) |
| `EAFNOSUPPORT` ended a connection attempt | The next address is tried (`test_address_family_that_the_kernel_lacks_is_skipped`) |
