# Three checkers reported correct behaviour

- **Found by** a developer (a model) who ran the state machines with new seeds.
- **Cause.** The delivery checker took the limit from a delayed request's reply, which no store receives. It also omitted refused increments, which
  stay charged in the store. The check of charges before a release expected a store to have paid for a lower sequence number that its snapshot
  reserved only later, after a restore. A refusal for an earlier period's account was compared with the current period's.
- **Fix.** They use the last grant that was returned, add the refused costs that the state directory can hold, omit grants that were requested after the upload, and bound
  an earlier period's account by the keyless reservations since that period began. The product is unchanged.
  A first version added every copy's refusals and used `lifetime_cost`; it missed two bugs that an independent model planted.
- **Tests.** The two `test_store_may_withhold_*`, `test_store_need_not_charge_*`, `test_reservation_may_be_refused_*` and the two
  `test_checker_reports_*` in `tests/faults/test_state_machines.py`.
- **Cost.** None.
