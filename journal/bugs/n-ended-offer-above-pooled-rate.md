# An ended offer's rate was above its pooled rate (not reproduced)

- **Lead:** One run showed an ended offer at 36% for a pooled rate of 27.5%, a ratio of 1.31. The lead records neither its rows nor its interval.
- **Attempt:** A developer (a model) ended an offer with a rate of 27.5% in 180 runs of `tests/learning/closed_loop.py`, with 12, 40 or 400 stores,
  after 30 minutes, 3 hours or a day. Redemptions were immediate.
- **Result:** The estimate was 0.69 to 1.14 times the pooled rate, against 0.65 to 1.14 just before the end. The median ratio of the two estimates was 1.00,
  and 179 intervals covered the truth. So the end adds no bias there. Stock-outs and delays were not tried.
