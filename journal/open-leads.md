# Leads that nobody has reproduced

Independent testers and developers (all models) read these in the code, or saw them once.

## Replication

- Never run: etcd 3.5 to 3.7, which neither Debian 12 nor conda-forge provided, and arm64.

## Clients

- Reports share the link and the agent's CPU with checkouts, so a large batch could change an increment's time or counts.
- A redemption makes a terminal notice a dead connection up to 1 s earlier, which changes the checkouts that the agent counts.
- On a loaded machine, ended offers were served for 0.7 s, and a blocklist took 1.3 s.
- The stalls of decisions in a storm of 4,000 stores have not been measured since their fix.

## Learning

- A best offer that cannot be redeemed in its first three days is found only after up to two weeks.
- A valuable offer that is never redeemed, alone in a 30-day window class, takes all checkouts for three days.
- With a fixed delay of 7 days, or half of the reports monthly, a store can drop its best offer for days.
- No tester has read `estimation/availability.py`.

## The way back

- After changes of the renewal period, the way back raised `period_index` from 2 to 5, because the converted records have no times.
  The stores' own periods should still bind.
