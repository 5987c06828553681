# Coupon codes, receipts and the light client

## The code

| Option | Why not |
|---|---|
| Digits only (Code 128 C) | Spreadsheets round numbers above 15 digits, and settlement files pass through them |
| The store's index from the coordinator | Existing `store.toml` files lack it, and a store can print before its first view |
| A table from codes to decisions | It would multiply the 7 bytes of a decision |
| 20 characters of base 32 that encode the decision ID | Chosen. The code is computed only when it is read |

The store's tag is a 40-bit hash. Two of 12,000 stores collide with probability 7e-5, and two of 120,000 with 0.7%. `split`
then writes a coupon to both; at the other store's till, it is `UNKNOWN`. The code has no room for an offline decision's
offer, so an outcome that precedes the terminal's report waits in the table of foreign outcomes.

## Several coupons

Sharing one coupon of a receipt is not enough. Coupons compete, and the learner's choice depends on every earlier outcome,
so one customer could change all later shared outcomes. `test_receipts.py` has such customers.

| Option | Why not |
|---|---|
| A shared receipt has one coupon | Its rate is measured without competition, and two coupons are lost |
| Random companions | They lose the most value |
| Companions by the view's prior | Chosen. They lose only the store's own knowledge, on shared checkouts only |

A receipt always adds `count` entries, so block sizes do not depend on eligibility. The chain's rates are those of a first
coupon beside the usual companions; the learner does not model competition.

## The light client

The full distribution could depend on the client's, but `pip install git+URL` would then need a package index. Both are
therefore built from one tree. An installation has 273 MB instead of 549 MB; OpenDP is 152 MB of it and NumPy 73 MB.

## Receipts and retention as built

Only a receipt's first coupon can enter an increment, so ε is unchanged. The others then follow the view instead of the store's outcomes, because they compete with it.

A decision takes an outcome until 35 days after the longest window that the catalogue has had since, and a terminal's offline decision
for 180 more. Above 3,000,000 decisions (8 bytes each) that time shrinks towards the current longest window, and above 40,000,000 the oldest are dropped.
An offline code that the store does not hold gets `RECORDED`, because its terminal may still report the decision.
