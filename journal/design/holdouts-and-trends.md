# Holdouts on the pages, and results over time

## A holdout that keeps the existing system

Finance compares with what the chain did before, not with random offers.

| Option | Why not |
|---|---|
| Leave those stores without the product | No draw, no audit entry, and no way to switch them back from head office |
| Return a decision without an offer | A terminal cannot tell it from a customer who is eligible for nothing |
| **Pause every offer in their catalogue, and set `uses_existing_system` in each decision** | |

A store of 0.3.0 ignores the flag and still serves nothing. `select_offers` drops decisions without an offer, so it keeps one that has the flag.

## The draw is in the replicated state

The interval needs the blocks, which were only in the operator's `holdout.json`. Marketing does not have that file.
The accounts' `is_holdout` cannot replace it: it is cleared by `stop`, before the totals exist, and it does not say which stores were in the draw.
So `SetHoldout` carries the compressed blocks, which the core never decodes. The upload's own process does, within a limit.

The random restore histories found one loss: a `stop` after a restore won the whole group of settings, and dropped the record that only a late copy had.

## Results over time

The charts read the same recorded days as the daily exports, and a test compares them. With 2,000 offers served every day, the page takes
0.14 s of CPU for 28 days, 0.5 s for 91 and 2.5 s for 371, and 1.5 to 2 times that for a segment, on a loaded machine. A day costs about 5 ms, because
it is decompressed and combined once for the order of the offers and once for their rates. Caching the decoded days would take 150 MB for a year.
