# K78: a terminal that started on a read-only disk never saved

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** It kept its error after the disk was writable again.
- **Cause.** SQLite opens such a file read-only for the life of the connection.
- **Fix.** Each write after an error opens the file again.
- **Tests.** `test_file_that_was_opened_read_only_is_saved_later`.
- **Cost.** None.
