# Leads that nobody has reproduced

Independent testers and developers (all models) read these in the code, or saw them once.

## Replication

- Never run: etcd 3.5 to 3.7, which neither Debian 12 nor conda-forge provided, and arm64.

## Learning

- A window that was lengthened under 0.2.0, just before the upgrade, left a true 18% at 1% to 8.5% for 32 hours.
- In one process: delays that grow within the same window gave 2.6% for 18%, nightly imports 30% to 48% at hour 24,
  and a recovered offer 17% for 12%.
- An offer that only one segment can serve had no estimate in one of three runs, and an offer with one masked increment in two of six.
- After `offers retire` and a new import, a valuable offer that is never redeemed led one store's ranking again for 15 checkouts.

## Reports

- "Chance best" can exceed 99% beside intervals that overlap widely.
- Revoked stores still count in a segment's weight in the chain's ranking.
