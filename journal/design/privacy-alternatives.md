# Three other ways to spend the same budget

None is adopted. The figures are percent of the value lost in `experiments/ideal_chain.py`, with the best of two or three hand-set designs on each side. That chain
knows the delays and the prior, so compare the columns only with each other. Errors are 0.3 to 0.8.

| Workload | One decision per customer | Noise pooled over 10 stores | One counted redemption |
|---|---|---|---|
| `hard`, 40 seeds | 13.9 | 12.0 | 16.0 |
| `weekly`, 6 seeds | 11.9 | 9.5 | 11.6 |
| 119 days, 6 seeds | 10.7 | | 11.0 |
| 364 days, 6 seeds | 13.7 | | 11.1 |

## Pooled noise

It gains 14% to 20% where offers are many. But it holds only against a coordinator and an aggregator that do not collude, so it is not the same guarantee. The
figure is also a bound: the protocol adds each store's own share of noise, and pooled rows hide how stores differ and escape the lottery's check
([secure-aggregation.md](secure-aggregation.md)).

## One counted redemption

Every checkout can be shared, and only a customer's first redemption counts. Neighbouring histories can move that redemption from one increment to another, so each sum
gets ε/2, which is four times the noise variance. Customers then last much longer, because 19 of 20 decisions spend nobody.

It loses over four weeks, ties over 119 days, and gains 19% over a year. The experiment flatters it:

- It knows the eligible shares. A count of eligible customers would charge each of them again, so a real increment could have none.
- It knows how many customers have redeemed. They are the most responsive ones, so the measured rates would fall.
- Checkouts without a key could not take part after their first increment.

So it is a candidate for campaigns of a year or more without renewal and without eligibility. It needs a second kind of account and of increment, and a new audit.

## Several waits of one run

Releasing a run's redemptions in disjoint intervals of their report time would give early and late evidence from the same customers. Parallel composition does not apply: a
neighbouring history can report the same redemption in another interval, which changes two sums. Independent noise would cost 2ε. Noise that is matched to that
neighbour relation (the K-norm mechanism on a hexagon) has 1.67 times the variance for two intervals, and must be drawn for both increments together. It was not simulated.
