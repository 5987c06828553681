# K418: a lost grant added to the repeated cap (also K419)

- **Found by** an earlier independent check (a model), and recorded as a limit.
- **How it showed.** 39 prints of a cap of 20, and 59 of 30 after a wrong `confirm-caps --new`.
- **Cause.** No record of the coordinator knew the lost round, and a store added whatever it received.
- **Fix.** A tranche names the offer's granted total before and after it, which is public. A store takes only the part of a later epoch's tranche above the total that it has seen. If the cap is below that total, it scales its quota down. That is exact while the stores and their weights are the same. A store that is offline, or has printed more already, can still exceed the lower cap.
- **Test.** tests/client/test_leases.py.
- **Cost.** It needs `upgrade finalize`. Up to 5 bytes for each tranche in a reply, and 10 after a restore.
