# K522: an early archived offer was granted again

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 194 prints of 100, after 20,000 retirements.
- **Cause.** Archiving deleted an offer's grants, also when a size limit made it early.
- **Fix.** Grants have their own expiry, 90 days after the retirement. A copy of the settings carries them.
- **Test.** tests/coordinator/test_cap_histories.py.
- **Cost.** It needs `upgrade finalize`. An ID and two counts stay for each such offer.
