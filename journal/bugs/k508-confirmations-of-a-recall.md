# K508, K442: the count of stores that had confirmed a recall was wrong both ways

- **Found by** an independent tester (a model). K442 was a documented limit.
- **Causes.**
  - A replica logs its stores' requests with its next tick, and the state dated them by that tick. A paused replica so confirmed a store after a change of its tags,
    and an earlier "lacks the catalogue" from one replica overwrote a later "has it" from another.
  - A tick that failed, or a replica that died, dropped its confirmations. A gateway keeps its holds, so the stores did not ask again.
  - Revoked stores were in no count, although they keep deciding from their last view.
  - Any change of the offers made every store outdated, so the stores that lacked a recall could not be told from the others.
- **Fix.** From cluster version 6, `ReportContacts` has the revision and the tick count at which each request was answered, and the later request wins. A change of a store
  raises the revision too. That makes a report safe to repeat, so a failed tick repeats it, with its first uses of tokens. A worker confirms its recent holds again when
  another core answers it. Pages and commands name the revoked stores. The condition `recall-pending` compares a store's last confirmation with the last change that may have withdrawn an offer.
- **Also fixed.** More than 1,024 first uses of tokens in one tick ended every hold.
- **Rejected.** The log position as the order: it differs in each round, so a storm's tick would have 50 times as many distinct updates.
- **Test.** `tests/coordinator/test_confirmations.py` and `test_another_core_gets_the_confirmations_of_recent_holds`.
- **Cost.** Two integers per store. A store that loses its state within one tick of a confirmation counts as confirmed until its next request, which follows at once.
