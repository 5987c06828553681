# K503: with 256 segments and 8,000 offers, a pause took 24 to 45 s

- **Found by** an independent tester (a model).
- **Cause.** Each change encoded, decoded and compared the whole catalogue for every segment, and no report left before all were done. After a second change,
  that work ran again within one round.
- **Fix.** Offers are encoded once, and each report has the notices that its round had time for ([design](../design/withdrawals.md)). A round checks each group once for all workers.
- **Test.** `tests/coordinator/test_hold_reports.py`, and `test_shared_offers_give_the_bytes_of_a_separate_encoding` for the unchanged bytes.
- **Cost.** A new group of holds gets one report at once, instead of with the next heartbeat.
