# K581, K401: ordinary planning stopped today's coupons, with exit code 0

- **Found by** independent testers (models), who worked as a head of promotions would. K401 was an admitted defect.
- **How it showed.** `set-campaign` with a future start stopped every offer. An offer's next run stopped its present one, last week's file ended
  this week's offer, and an old pause carried into a new flyer. The page warned about some of these, and the command about others.
- **Cause.** An offer and the campaign each have one period. The command line, the campaign form and the flyer's preview each had their own
  warnings, all computed after or beside the change, and the API had none.
- **Fix.** One list of [consequences](../design/change-consequences.md), computed by the coordinator before it logs a change.
- **Test.** `tests/coordinator/test_consequences.py`. Its random changes are compared with what each store would serve.
- **Cost.** A script that relies on such a change needs `--confirm`. The core plans a change of offers twice.
