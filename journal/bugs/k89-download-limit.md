# K89: stores exceeded their download limit

- **Found by** independent testers (models) of the clients and of campaigns.
- **Symptom.** 81 downloads in the first 284 s of a launch, and 2,880 a day with a paused offer's `max_view_age_s`.
- **Cause.** A model that ended a hold early cost a fraction of a token, and inactive offers counted.
- **Fix.** Every view costs a token, and models come early only while at most 7 are used. Only active offers shorten the delay.
  A tester then found that a paused offer's limit showed in `last_error`, so only active offers count there too.
- **Tests.** `test_held_downloads.py`, `test_time.py`.
- **Cost.** After the first 7 downloads of a launch, and until the bucket has refilled, models arrive as with polling.
  Recalls and an active offer's `max_view_age_s` stay outside the limit, because other promises need them.
