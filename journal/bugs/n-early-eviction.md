# Two kinds of decisions were evicted too early

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A window was lengthened to 90 days, and its offer retired. On day 40, an earlier coupon was `unknown`.
  Also on day 40, a repeated import reported a terminal's offline coupon as recorded again. The learner did not count it twice.
- **Cause.** Eviction knew only the current catalogue. An evicted offline decision looks like one that is not reported yet.
- **Fix.** The store saves the history of the longest window. Rewriting each block instead would overrun a step's padding.
  Offline decisions stay for the 180 days of an export.
- **Tests.** `test_retention.py`.
- **Cost.** One small row, and 7 bytes per retained decision. Neither extension applies above 3,000,000 decisions, where it would evict newer ones.
