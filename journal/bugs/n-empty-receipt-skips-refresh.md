# An empty receipt changed an exact field of an upload

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** On a link with time for only one round trip per checkout, `keyless_count` was 0 if one customer had an eligible offer, and 5 if not.
- **Cause.** Only a receipt's decisions had the `view_version`. After a new view, an empty receipt skipped the refresh, which
  otherwise timed out and made the next checkouts offline. It also skipped the check for an older agent.
- **Fix.** Every reply of `/v2/receipts` has the version of its decisions, including those without an offer.
- **Test.** `test_requests_of_a_receipt_do_not_depend_on_eligibility`.
- **Cost.** One more field in the reply. An agent of 0.2 lacks it, so the fix needs both the agent and the terminal.
