# A local start with an absolute end was refused

- **Found by** an independent tester (a model), as a lead from the code.
- **How it showed.** `2027-03-01 09:00 local` to `2027-03-01 08:00Z` was "not after start", although it is eight hours in Tokyo.
- **Cause.** The reader compared a local time with a Unix time.
- **Fix.** It refuses a period only if it is empty at every offset from UTC-12 to UTC+14.
- **Test.** `test_period_is_refused_only_if_it_is_empty_in_every_time_zone`.
