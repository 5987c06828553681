# K509: after a long outage, a recall took 79 s, or 167 s behind an unavailable gateway

- **Found by** an independent tester (a model).
- **Cause.** Every failure had the same backoff of up to 90 s, and it preceded each further URL.
- **Fix.** Attempts without a reply start at most 20 s apart, or 4 s after a longer one. After a 503 or a proxy's error, the 90 s are divided between the URLs.
  Other refusals keep the whole backoff. The two reproductions take 18 s and at most 44 s.
- **Test.** `tests/client/test_failover.py`.
- **Cost.** A day without replies has four to eight times the attempts, and a day of 503 one attempt for each URL in place of each earlier one.
  A middlebox that accepts a connection and never forwards it can still take a whole timeout of 30 s, plus 4 s.
