# K53: New draws of the coordinator's noise after a restore

- **Found by** a review (by a model) of privacy. After each restore, a dishonest aggregator could have an increment merged again, from
  an unused memo or by denying its batch, and average the coordinator's noise.
- **Cause.** Each request drew new noise, and a restored coordinator cannot know what it has released.
- **Fix.** The noise is a pseudorandom function of `memo_key` and the cohort's digests, so every merge of an increment shows the same
  draw. OpenDP cannot be seeded, so `privacy/keyed_noise.py` samples a geometric variable's independent binary digits.
- **Rejected.** Refusing every increment that an earlier epoch may have released loses the pending ones of an honest run, and leaves
  the unused memos.
- **Test.** `tests/aggregator/test_dishonest_aggregator.py`, `tests/privacy/test_keyed_noise.py`.
- **Cost.** The coordinator's noise is no longer OpenDP's, and is exact only to 2⁻¹²⁰. It cannot be drawn in advance, which adds
  about 0.13 s of latency to a batch of 2,000 increments of 5 offers, for half the CPU time.
  A cohort with other members gets other noise, but only 0.1 pooled stores.
