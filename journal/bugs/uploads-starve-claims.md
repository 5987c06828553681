# A store that uploaded without a pause never claimed its quotas

- **Found by** the fault run's check that a cap is delivered, on overloaded cores: 1,075 and 1,081 prints of 2,400 with the seeds 5303 and 5304. The first seed passed on free cores.
- **How it showed.** Five of twelve stores printed nothing. One sent 249 uploads and no download in three minutes, although its views said that it lacked quotas.
- **Cause.** Only a download claims quotas. An upload goes before a due download for 10 s, and each acknowledgement's view restarted those 10 s.
  So it takes an `upload_interval_s` that is shorter than one upload.
- **Fix.** After an acknowledgement whose view lacks quotas, the download goes first.
- **Test.** `tests/client/test_claims_between_uploads.py`.
- **Cost.** The next upload waits for one download.
