# A recall could take 17 minutes to reach a store on 0.1

- **Found by** an independent tester (a model) of the operator's tools, as a lead. The figure is computed from that release's code.
- **Cause.** It counts each request to upgrade as a failure, and adds up to 600 s of backoff to 1.5 times `retry_after_s`.
- **Fix.** `retry_after_s` is 120 instead of 300, which gives the 13 minutes of any polling store.
- **Test.** `test_store_on_release_0_1_polls_for_recalls_at_least_every_13_minutes`.
- **Cost.** Such a store sends 50% more requests.
