# K35: A wiped store and a restored coordinator charged customers twice

- **Found by** an independent tester (a model) of privacy. Each had lost the same grants, and the store spent a second budget.
- **Cause.** A new state trusted a ledger that a restore had rewound.
- **Fix.** The ledger says when it may lack grants, and a new state then spends nothing in that period. A store is known to be new
  once a majority of the replicas' copies of the settings has never seen it, or the operator confirms it. A copy also names the
  highest lost grant, which exposes a snapshot.
- **Test.** `tests/client/test_restored_budget.py`.
- **Cost.** A new store can need `stores confirm-new`. Open: a clone or snapshot whose twin's grants are in no copy sees exactly
  what an intact store sees, so only ending every store's budget at each restore would cover it. Likewise, a wiped store beside copies that
  were rolled back to before its first contact leaves exactly the files of a history in which it never ran
  (`tests/coordinator/test_restore_limits.py`).
  Such a snapshot also reuses its twin's sequence numbers. The checkers exempt that, unless it has lost its database since, so the state machines
  fail with some new seeds (`test_snapshot_without_its_database_reuses_no_sequence_number_after_a_restore`).
- **Failed attempt.** If every store skips to the sequence bound after a restore, that test reuses no number, but its three
  violations of the budget check remain. Every store would then have a gap, and so resend all of its increments at the next restore, and one that seals
  before it sees the epoch would still reuse a number. It was not kept.
