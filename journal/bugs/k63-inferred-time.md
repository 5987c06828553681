# K63, K70, K81, K87: ended offers returned, ages were too low, and decisions were dropped early

- **Found by** independent testers (models).
- **Cause.** A reply was taken as the current time, and retention used stale windows, block counts and disproved downtime.
- **Fix.** A reply only bounds the time, the age changes with the view in use, and retention follows the catalogue and the entry count.
- **Tests.** `test_time.py`.
- **Cost.** A view corrects the store's time only to within its request's duration.
