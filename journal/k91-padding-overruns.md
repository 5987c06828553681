# K91 (open): a step that overruns its padding shows its duration

- **Found by** the project's privacy review (a model).
- **Symptom.** On a slow disk, late outcomes lengthen a commit, which moves the next request by a multiple of the padding.
- **Cause.** A commit writes one row per block with a new outcome, and a restart replays those outcomes.
- **Status.** Not attempted again. [Timing channels](timing-channels.md) lists the rejected designs.
- **Test.** `test_running_time.py`, as an expected failure.
