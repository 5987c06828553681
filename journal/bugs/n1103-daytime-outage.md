# N1103: one daytime outage withheld small quotas for a week

- **Found by** an independent tester (a model), on unchanged processes. The second fix of N401 had caused it.
- **How it showed.** After a power cut from 12:30 to 17:00, a lunch offer had no print on two of the next five days, and 28 to 40 of its 70 on the last.
- **Cause.** Any downtime of 4 hours counted as a closing time for 7.5 days, whatever the later days showed.
- **Fix.** A closing time needs two power-offs within 45 minutes of the same time of day. A single one counts only until the store has observed another end of a day. A checkout 45 minutes to 4 hours after that time of day removes it.
- **Rejected.** Always requiring two would forfeit a second night's leases in every new store. Only removing refuted times would still withhold the offer on the day after each outage.
- **Test.** tests/client/test_leases.py: 16 cases failed before the fix. The tests of N401 are unchanged.
- **Still open.** An outage in a store's first 24 hours with capped offers looks like its night, if no other night precedes that time on the next day. It withholds small quotas once, for 90 minutes:
  `test_outage_until_the_second_morning_withholds_no_offer`.
- **Cost.** A store that begins to lose power nightly after its first day forfeits two nights' leases instead of one. A closing time of only one weekday forfeits its leases each week.
