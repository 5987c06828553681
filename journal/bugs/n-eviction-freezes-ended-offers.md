# After an eviction, ended offers ignored exclusions (partly open)

- **Found by:** A model, by reading the code.
- **Symptom:** `stores exclude` no longer changed an ended offer's rate.
- **Cause:** After any rise of `eviction_count`, `is_outdated` attributed every missing row to the eviction.
- **Fix:** `OfferBasis` also logs the offer's excluded rows and a checksum of the excluded stores. An offer that has lost no row follows every change. One that has is fitted again if an exclusion raises its number of excluded rows.
- **Still open:** Evicted rows cannot be attributed to a store, and they can offset the rows that a later `exclude` or `include` changes. Two designs were rejected: a refit after every exclusion would erase the rates of all evicted offers, and a list of each offer's stores could add megabytes to a publication.
- **Test:** `test_ended_offer_follows_exclusions_after_an_eviction`; its case without remaining rows is expected to fail.
- **Cost:** Two integers with defaults per logged summary. A refit after a partial eviction has only the remaining rows, also after `include`.
