# K72: a listed offer was served

- **Found by** independent testers (models) of the clients and of platforms.
- **Symptom.** Lines in UTF-16, in NFD or after a second byte order mark matched nothing, and a dangling link was an empty list.
- **Cause.** ASCII in UTF-16 is valid UTF-8, lines were compared by code point, and `ENOENT` always meant no list.
- **Fix.** Control characters mark a file as not UTF-8, lines and IDs are normalized, and a dangling link is unreadable. A
  dangling link to the directory counts only once a list was seen there, so that a deleted state withholds nothing.
- **Test.** `test_withholding.py`, with a property over appended lines.
- **Cost.** A line also withholds the IDs that differ from it only in invisible characters.
