# The simulator drew valuable customers too rarely

**Symptom.** With small caps, `federated` lost -7.6% of the attainable value.

**Cause.** `serve_matched_customers` drew a context for each batch, and a batch is smaller at a high lift and for a capped offer.
Regret is summed over the drawn contexts, and the attainable value over all. The bias was there without caps, but subtracting the caps' cost,
up to half of the value, exposed it. `centralized` takes the contexts in turn, and was right.

**Fix.** A context lasts for a fixed number of customers, in as many batches as that takes.
`test_small_batches_of_a_capped_offer_do_not_make_its_customers_rarer` saw an earned value 37% too high.
