# A copy of a store that was upgraded from 0.1 could lose its whole budget

- **Found by** a developer (a model) who ran the state-machine tests with new seeds. It was not run on real processes.
- **Symptom.** The copy reported an exhausted budget, although almost nothing was spent.
- **Cause.** The migration counted a sealed increment without a grant as part of the ledger's cost. The ledger then seemed to have lost
  grants, so the next grant to the other copy was charged as unknown.
- **Fix.** The migration leaves that increment out, as a current state does.
- **Tests.** `test_clone_of_an_upgraded_store_with_an_ungranted_increment_keeps_its_budget`.
- **Cost.** None.
- **Fixed with it.** Hypothesis drew literals from whichever modules a worker had imported, so the seeded examples varied between runs.
  `tests/conftest.py` turns that off.
