# N401: a store that is switched off at night lost its small quotas

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 20 of 70 prints, all on the first day. Release 0.4.0 printed 40, so the limit on the lead had made it worse.
- **Cause.** Every start forfeited a leased print, also of an offer whose pace was 0. That print then kept the pace at 0 for the next day.
- **Fix.** The private lease ends where the schedule stops the offer. Its limit rises only at public times, at which the ranking is rebuilt. A quota below 64 has a shared lease only while a plan names the offer. A print that is due and finds no customer by the night is still lost. The tester's script now prints 60 of 70.
- **Test.** tests/client/test_leases.py.
- **Cost.** A rebuilt ranking about once an hour with one-week offers. After a gap, the first checkout can lack a lease.
