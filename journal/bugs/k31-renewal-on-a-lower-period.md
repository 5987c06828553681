# K31: Renewal on a lower period index

- **Found by** an independent tester (a model) of privacy. After a restore, customers lost twice the limit.
- **Cause.** The store took any different period index for the end of a period.
- **Fix.** It renews only on a higher index.
- **Test.** `tests/client/test_restored_budget.py`.
- **Cost.** A restore that lowers the index delays the renewal.
