# K530: closures distorted the split

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** A closed day cut a quota to a third. After a regional closure, the first store got the whole tranche.
- **Cause.** The rate had a memory of one day. Silence, and the shares of connected and settled stores, were those of the whole chain.
- **Fix.** Quotas use a rate with a memory of a week, which skips hours 12 to 48 of a closure. Silence and both shares are among the offer's own stores.
- **Test.** tests/client/test_leases.py and tests/coordinator/test_grant_delivery.py.
- **Cost.** A lasting change of traffic reaches the quotas within a week instead of a day.
