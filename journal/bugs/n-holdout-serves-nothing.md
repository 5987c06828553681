# N15: a holdout served nothing

Found by an independent tester (a model) of the operator's tools. Holdout stores served no offer where the fixed one was
retired or limited to another segment.

**Cause.** A holdout's catalogue paused every other offer, and its own only had to be listed.

**Fix.** A holdout that cannot serve its offers is refused. A later recall must not be refused, so the other offers
start when the last fixed one ends, or at once if none is left. The `offers` commands warn of it.
[Withheld and postponed offers](n-postponed-offer-empties-holdout.md) got substitutes later.

**Test.** `test_holdout_serves_the_other_offers_once_its_own_is_unavailable` and two tests in
`tests/admin/test_overlapping_changes.py`.

**Cost.** None.
