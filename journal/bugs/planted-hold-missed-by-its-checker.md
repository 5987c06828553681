# A planted bug fired too early, and no checker saw an agent that never downloaded again

**Found by** CI: `test_checker_catches_planted_bug[hold-lost-for-ever]` failed on a commit on which it had passed.

**How it showed.** No violation in four runs. Repeated on an idle machine, 11 of 11 finished runs had none, and each waited 120 s before its first round.

**Cause.** The planted bug stopped the agent's downloads once its catalogue had grown. A round first adds the capped offers, and then the offer to recall.
Only if one view had both did the terminals serve that offer, and miss its recall. Otherwise the agent never learned of the offer, and there was nothing to recall.
The harness ignored the timeout of that wait, so an agent that withheld an offer for 120 s was no violation.

**Fix.** The bug now starts with the view that has the offer to recall. `check_added_offers_are_served` reports a terminal that does not serve an added offer,
and the new planted bug `hold-lost-at-start` shows that it can fail. No limit, duration or seed changed.

**Tests.** `test_checker_catches_planted_bug[hold-lost-for-ever]` and `[hold-lost-at-start]`.
