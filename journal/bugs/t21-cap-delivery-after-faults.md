# T21: fault runs checked no lower bound of a cap, and rarely reached the upper one

**Found by** an independent tester (a model), and by repeating the planted bugs on busy cores: `lease-repeated` was missed in 6 of 7 runs.

**Cause.** A run ended before the stores had used their quotas, so an excess could not show, and nothing noticed an unused cap.
The planted bug's extra prints were also overwritten by the first renewal after the start.

**Fix.** After its last fault, a run raises the cap once more and waits until the stores stop printing. `check_cap_is_delivered` requires 0.9 of that increase within 120 s.
`lease-repeated` adds the same eighth of a quota as before, but to the saved use.

**Limit.** Prints from earlier quotas count too, so the check finds stores that stay unable to print, not a small loss. `test_cap_delivery.py` bounds that.

**Tests.** The planted bugs `quota-unused-after-crash`, `lease-repeated` and `quota-served-again`.
