# A recall with 1,000 offers never arrived on a flapping link (partly fixed)

- **Found by** an independent tester (a model) of the clients, as a lead.
- **Symptom.** A proxy passed 64 kbit/s for 10 s in every 30. The recall took 124 s if connections survived the gaps, and was missing after 300 s otherwise.
- **Cause.** A recall sends the whole catalogue, here 90 kB, and the link carried 80 kB at a time.
- **Fix.** Once a reply has ended early, the store sends `Accept-Encoding: deflate`, and the ingress compresses replies from 4 kB on.
  Older replicas ignore the header. The catalogue shrank to 26 kB, and the recall took 5 s in both cases. Those stores had
  already lost a reply in their first download.
- **Test.** `test_flapping_link.py`.
- **Cost.** 0.8 ms of an ingress worker per 90 kB, for such stores until they restart.
- **Open.** A catalogue can exceed a link even when compressed; the test expects that for 5,000 offers. A complete fix needs a resumable
  reply, or catalogue changes instead of catalogues. Both change the protocol, and neither was tried.
