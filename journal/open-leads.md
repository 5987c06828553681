# Leads that nobody has reproduced

Independent testers and developers (all models) read these in the code, or saw them once.

## Replication

- Never run: etcd 3.5 to 3.7, which neither Debian 12 nor conda-forge provided, and arm64.

## Clients

- With 1,000 offers, one recall was missing after 130 s on a 64 kbit/s link that worked for 10 s in every 30. A recall sends the whole
  catalogue, here 95 kB, and such a link carries 80 kB at a time. A fix needs a smaller or resumable reply, and was not tried.

## Learning

- A best offer that cannot be redeemed in its first three days is found only after up to two weeks.
- A valuable offer that is never redeemed, alone in a 30-day window class, takes all checkouts for three days.
- With a fixed delay of 7 days, or half of the reports monthly, a store can drop its best offer for days.
- No tester has read `estimation/availability.py`.

## The way back

- After changes of the renewal period, the way back raised `period_index` from 2 to 5, because the converted records have no times.
  The stores' own periods should still bind.
