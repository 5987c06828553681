# Simulated customers

A per-customer budget makes regret depend on who comes back. The release's simulator had one constant, the probability of a
repeat within an increment, and the demo passed no keys. Neither could show that frequent customers are spent first and
redeem more.

## Individual customers

At peak traffic a store has a million keyed customers, so arrays of their visit rates and factors would take 16 MB in
each of 12,000 processes. Instead, a checkout draws its visit score from the size-biased normal, whose quantile is the
customer's rank. One hash of the rank gives the time of replacement, and one of the key gives the rest of the rate factor.
That needs no memory, and 2.8 µs per checkout at a keyed share of 0.7.

## The aggregate

The simulator keeps the unspent fraction of 8 classes per store. The classes are Gauss-Hermite nodes of the visit score,
because every quantity is a normal expectation of a smooth function. They are centred halfway between the mean over customers
and the mean over checkouts, which both matter. Classes of equal size were not tried.

`tests/simulation/test_customers.py` spends 24,500 customers over eight weeks in both forms. In each of six intervals they
agree within 5% on the number of first visits and within 2% on their mean factor. That factor falls from 0.98 on the
first day to 0.79 in weeks five to eight: **late evidence understates every rate by a fifth,** equally for all offers.

A factor can raise a rate above 1, which the fleet treats as 1. Regret is always that of the store's own rates.
