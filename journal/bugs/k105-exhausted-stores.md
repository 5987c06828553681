# K105: "Out of budget" omitted stores with customer keys

- **Found by:** An independent tester (a model) of the dashboard.
- **Symptom:** A store whose `reached_limit` was `all_customers` showed a full budget.
- **Cause:** Only the store knows its customers' accounts.
- **Fix:** Each download says whether the store has any budget left. That depends on keys and grants, and on no outcome
  or eligibility.
- **Test:** `tests/admin/test_store_reports.py`.
- **Cost:** One byte per download request.
