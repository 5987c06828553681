# Months of weekly flyers: an independent test

## Found

| Bug | Cause | Fix |
|---|---|---|
| A returning offer kept its old rate with a narrow interval, and was hardly measured again | Its walk began at the latest `start_s`, so all earlier runs and the absence had one constant rate. The simulator gives each offer one run, and could not show it | The walk begins with the offer's first rows |
| Real stores made up to 1.6 times the simulator's uploads | [Checkouts of a long step counted over no time](../design/fleet-agreement.md#the-extra-uploads) | They count over the step |
| The demo ignored a workload's categories and brands, which the simulator used | It builds its own catalogue | Both use `get_offer_label` |
| A lower limit of 0 was shown as 3.7e-42% | Results store logarithms, with a floor of -100 | The floor decodes as 0 |
| Next week's flyer, imported in advance, silently stopped a carried-over offer | An offer has one schedule | The page and the command warn. Several runs per offer were not built |
| `simulate --sample-stores 1` printed 2.6% ± 0.000 for a true 5.8% | One store has no residual | Refused |

The first was measured with vectorized stores against the real state machine and estimator: 1,000 stores, a delay of two days, and 8 of 12 weekly
offers that return every third week, with a rate that varies by a log standard deviation of 0.5 between runs. Coverage of the returning offers' daily intervals:

| | With a row from the present run | Without |
|---|---|---|
| Before | 0.86 of 140 | 0.70 of 251 |
| After | 0.98 of 323 | 0.81 of 69 |
| After, on another seed | 0.94 of 233 | 0.87 of 47 |

The last column stays low, because the model has no jump at a return, and an interval refers to its newest evidence.

## Held

- 24 real stores on three replicas for ten accelerated weeks, with relabelled and returning offers, nightly imports, a holiday, mixed calls, opt-outs,
  killed stores, a killed leader each week and once all replicas: the exported totals of 816,608 prints and 98,313 redemptions were exact.
- One real client for 70 weeks: 4 to 5 CPU-seconds each week, and 2 MB of state.
- Chains of 400 to 1,000 vectorized stores for up to 30 weeks, with closed days, nightly imports, a six-day stall of imports and no outcome window set:
  new offers' intervals covered at least 99% of the rates. They are often wide.
- Labels survive restores from `settings.backup` and from `changes.sqlite`, and a store of 0.3.0 serves labelled offers.
- The faster check digit and header parser equal the previous digit and `http.client` on 200,000 and 58,910 random inputs.
