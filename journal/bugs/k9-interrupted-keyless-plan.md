# K9: an interrupted keyless plan waited for its deadline

**Found.** A design review (a model), in the code.

**Cause.** A restart ends an increment's keyless decisions, and the planner did not know.

**Fix.** `SharingStatus.accepts_keyless` tells it. After 20 checkouts, a plan that keys cannot complete is cut off.

**Test.** `tests/client/test_keyless_plans.py`.

**Cost.** None: the same decisions are uploaded earlier.
