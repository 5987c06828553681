# Open: operator changes have no precondition

Found by independent testers (models) of the operator's tools. `offers import` reverts a concurrent pause, and so does
the late request of an interrupted command. Also open: a reused `command_id` confirms another change, a holdout can
serve nothing, a paused core delays a command by 60 s (K50), a store on 0.1.0 never ends a token rotation, and
`force-start` on an aggregator gives an obscure error (K59).

**Cause.** The import sends whole offers from an earlier read, and the state machine applies a change at any position.

**Fix.** None yet. The plan is a field with the expected epoch and change count, and a command that plans again after a
conflict. An unquoted `1,80` in a row that lacks a cell (K59) has no fix: it equals a valid row byte for byte.

**Test.** `tests/admin/test_overlapping_changes.py` has expected failures for the first four. The others have no test.

**Cost.** None.
