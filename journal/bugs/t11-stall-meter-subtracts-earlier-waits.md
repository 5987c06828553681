# T11: the check for stalled decisions could not fail under load

- **Found by** an independent reviewer (a model).
- **Cause.** `StallMeter` subtracted every thread's wait for a core since its last reading, which in the demo was up to 5 s before the call.
- **Fix.** It reads the waits at the start of a call, unless its last reading is under 10 ms old. The demo also publishes the longest call, with nothing subtracted.
- **Measured.** With 12 busy processes on the same core, a planted sleep of 4 s was reported in 0 of 3 runs before, and in 3 of 3 now (as 3.5 to 3.6 s).
- **Cost.** One reading for each batch of checkouts. With `os.open` instead of `pathlib`, two threads take 14 µs instead of 49.
- **Limit.** Another thread's wait during the call is subtracted although that thread may hold neither the GIL nor the lock.
- **Test.** `test_waits_before_a_call_do_not_hide_its_stall`.
