# A stock-out inflated an offer's rate

- **Found by:** An independent tester (a model) of the clients.
- **Symptom:** After 220 s without eligible customers, a true 18% was ranked first at 27% to 33%. In one process,
  stock-outs in changing stores gave 0.1 to 1.4 times the truth.
- **Cause:** An offer had one eligible share for all time, and a store's counts were pooled over its rows.
- **Fix:** `estimation/availability.py` fits each offer's share as a hidden Markov chain over its rows, and rows below
  the peak lose weight. A row's own count decides whether its store had the offer.
- **Test:** `tests/learning/test_changing_chain.py`.
- **Cost:** After a lasting fall of the eligible share to a half, new rows count a quarter until the older ones are
  evicted.
