# T2: The exactly-once checker read only the checksum

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** With every evidence row written twice, the fault runs passed.
- **Cause:** The checksum is computed separately from the totals and from the rows that the estimator reads.
- **Fix:** Fault runs record a snapshot after every round of faults, and the state-machine tests one at their end. Its
  totals count as a view, and `check_evidence_rows` compares its rows with the totals and with what stores sent. After a
  restore, a masked segment may still lack rows (K54).
- **Test:** The planted bug `rows-written-twice`, and four corruptions in `tests/faults/test_checkers.py`.
- **Cost:** One backup per round of a fault run.
