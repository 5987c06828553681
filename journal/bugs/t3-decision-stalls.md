# T3: No check saw a decision that stalled for seconds

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** `check_decisions_never_wait` and the demo's audit passed while decisions waited between two requests.
- **Cause:** They checked only the thread of each request, and that some decision was made during a request of over 2 s.
- **Fix:** `StallMeter` times each call on the decision path, in stores, terminals and the demo. It subtracts the time that the
  process's threads spent in the kernel's run queue, so a loaded machine causes no violation. The limit is 1 s.
  On a loaded machine it can miss a short stall, because the threads' waits overlap.
- **Test:** The planted bug `decisions-blocked`, `tests/demo/test_stall_meter.py` and `test_stalled_checkout_fails`.
- **Cost:** Two clock readings per call, and a demo store reads one file per thread every 5 s.
