# K37: an import undid a concurrent recall

Found by an independent tester (a model) of the operator's tools. `offers import` and `offers pause` both succeeded, and
the offer was active.

**Cause.** The import sent whole offers from an earlier read. `offers add`, `set-campaign`, `stores import`,
`rotate-tokens` and `finish-rotation` had the same gap between their read and their change.

**Fix.** `ApplyChange.base_position` names the position of the read. The state machine ignores the command if a later
change named one of its offers, stores or settings, and the command then plans again. One counter for all changes was
rejected, because a script that changes stores one by one would starve a recall.

**Test.** `tests/admin/test_overlapping_changes.py` and the seeded `tests/coordinator/test_change_conflicts.py`.

**Cost.** Up to 2,051 positions in a snapshot. A command fails after 100 conflicts.
