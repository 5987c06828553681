# After a restore without the aggregator, a store got no new offer

- **Found by** an independent tester (a model). It obeyed a new flyer's retirements, and printed nothing for the whole outage.
- **Cause.** A view counts only with all acknowledged increments, and masked resends wait for the aggregator.
- **Fix.** After 20 s of `pending`, the store serves the new catalogue and model, but reports the version and the age of its last complete view.
- **Test.** `tests/client/test_waiting_resends.py`.
- **Remains.** That age still grows, so `max_view_age_s` withholds its offers. `status` warns.
