# Importing a ranking changed the offers' segments

A lead from an independent tester (a model) of the operator's tools. The CSV of `offers rank` limited every offer to the
ranked segment, or cleared every limit.

**Cause.** Its column `segment` is an alias of `segments`.

**Fix.** The alias is refused beside a ranking's columns. Dropping it would have served existing files' offers
everywhere.

**Test.** `test_exported_ranking_sets_no_segments`.

**Cost.** None.
