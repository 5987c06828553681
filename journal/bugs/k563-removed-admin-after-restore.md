# K563, K440: a removed user's token worked after a restore, and without a quorum

- **Found by** an independent tester (a model). A removed admin added a lasting admin in the first second after a restore. A replica without a quorum showed pages for ever.
- **Cause.** The guards needed only a quorum, or not even that. Stores waited for a majority's copies of the settings, and users did not.
- **Fix.** In a restored epoch, credentials get 503 until every replica has ticked, which follows the report of its copy. After 40 ticks a majority suffices, and for the admin token at once. Without a quorum for 30 s, only the admin token and the metrics token work.
- **Test.** `tests/console/test_current_credentials.py`.
- **Cost.** With a replica missing, users wait up to 20 s after a restore, and a wall display loses its page after 30 s without a quorum.
- **Remains.** If the only copy with the removal arrives later than that, the user has access until then.
