# N1001: goodput collapsed in an overload if the workers shared their CPUs

- **Found by** a developer (a model), with `benchmarks.hard_case.overload`.
- **How it showed.** One replica with four workers on one core can serve 1,700 exchanges a second. With 1,800 offered for 40 s, it served 85 to 565 for 140 s.
  `status` said that no replica serves stores, pauses took 27 and 45 s, and a third failed. Three replicas on two cores fell from 1,560 to 480. The totals stayed exact.
- **Cause.** Admission control acts only while a worker is busy, so that stalled connections do not trigger it. Busy meant 30% of a CPU. A saturated worker
  that got less, beside other workers, the core or another tenant, admitted every connection, and finished handshakes whose stores had already timed out.
- **Fix.** The time that its threads wait for a CPU counts as busy too. The same load then has a goodput of 1,000 to 1,290, ends after 60 s instead of 165,
  and every `status` and pause succeeds, the pauses in 7 s. Three replicas on two cores serve 1,670 to 1,900 of 1,900. One run each.
- **Not changed.** The core's saturation is still its CPU time. That only chooses between two bounds of the queue without heartbeats.
- **Test.** `tests/server/test_run_queue.py`.
- **Cost.** A worker reads its threads' `schedstat` ten times a second, at 12 µs a thread.
