# N102: a slow link to the aggregator stopped masked uploads for good

- **Found by** an independent tester (a model).
- **Cause.** A body had 60 s in all. The log fixes a batch, so no retry was smaller, and after 15 s the followers sent it too.
- **Fix.** A body may take any time while it averages 2,000 bytes/s and never pauses for 60 s. That also holds for an operator's files and a store's requests.
  The sender counts the bytes that leave the kernel's queue as progress. Without that, K515's shorter timeout ended each copy after 51 s, because the kernel had buffered the batch.
- **Test.** `tests/server/test_request_body.py` and `tests/client/test_transport.py`.
- **Cost.** On such a link the followers still send their copies, so a batch can take three times as long as the link needs.
