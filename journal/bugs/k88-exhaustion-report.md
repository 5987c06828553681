# K88: `is_budget_exhausted` was wrong after a raised budget, or after one keyed checkout

- **Found by** independent testers (models) of privacy and of the clients.
- **Cause.** An idle planner stated the whole budget as its next cost, although a keyless store spends what its account has
  left. One keyed checkout counted for ever.
- **Fix.** One function gives the cost of the next plan and of its start. Only the last 1,000 checkouts count.
- **Test.** `test_budget.py`.
- **Cost.** The state keeps the number of the last keyed checkout.
