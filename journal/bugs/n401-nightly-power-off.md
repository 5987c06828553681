# N401: a store that is switched off at night lost its small quotas

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 20 of 70 prints, all on the first day. Release 0.4.0 printed 40, so the limit on the lead had made it worse.
- **Cause.** Every start forfeited a leased print, also of an offer whose pace was 0. That print then kept the pace at 0 for the next day.
- **Fix.** The private lease ends where the schedule stops the offer. Its limit rises only at public times, at which the ranking is rebuilt. A quota below 64 has a shared lease only while a plan names the offer. The tester's script then printed 60 of 70.
- **Second fix.** The other 10 were leased an hour before they were due, just before the power-off. The loss is far larger if an offer waits for a rare customer. A start cannot tell whether a leased print was made, so a store now
  remembers its last checkout before each power-off. Within 45 minutes of those times of day, a quota below 160 a day has no lease, unless it has a surplus or ends within a day. The times are public, like the checkouts'.

  | Quota, customers a day | Prints in 8 weeks before | After | With `close` |
  |---|---|---|---|
  | 3, 1 | 15 | 24 | 24 |
  | 7, 2 | 45 | 56 | 56 |
  | 30, 6 | 199 | 240 | 240 |
  | 100, 20 | 606 | 800 | 800 |
  | 400, 5 | 272 | 272 | 272 |

  These are the balances alone, without the learner, with closing times within 18 minutes of 22:00. The first version suspended only the private lease, and the fourth row stayed at 629. The script still printed 60 until the margin included two slots, which are 2.4 hours on its accelerated clock. It now prints 70.
- **Rejected.** A lease that starts only when its print is due passes the script, but does nothing for rare customers. An fsync before each scarce print would put the disk, and a secret, into a checkout's time.
- **Still open.** The first power-off with capped offers, and one at another time, forfeit the leases: `test_power_off_at_another_time_each_day_costs_no_print`.
- **Correction.** The script reopens its client about one campaign hour after the kill, so on an idle machine no power-off is recorded. It then prints 60 of 70 before the fix of N1103, and 50, 50 and 60 after it. If the client
  opens at 05:00, both print 70. A daily power-off of under 4 hours therefore still forfeits the leases: `test_brief_power_off_at_the_same_time_each_day_becomes_a_closing_time`.
- **Test.** tests/client/test_leases.py.
- **Cost.** A rebuilt ranking about once an hour with one-week offers. After a gap, the first checkout can lack a lease. Small quotas are not served around the closing times.
