# K61, K71, K85: a recall depended on everything else succeeding

- **Found by** independent testers (models) of the client, the operator's tools and privacy. The starved download was a lead
  from a review of the code, and reproduced on the fake link.
- **Symptom.** A connected store served a paused offer while a resend was open, while only its uploads failed, or while the
  model did not decode. With a full disk it ignored a new end date. A saved model that did not decode disabled the whole state.
- **Cause.** The catalogue took effect only as part of an accepted view. An open upload always went before a download.
  For an unsaved view, `recall_offers` evaluated the dates once.
- **Fix.** The catalogue of each reply is kept, and saved, before any check that can reject the reply. Decisions use the
  intersection of it and the view's catalogue (`restrict_catalogue`). A download that is due goes first after 10 s of
  uploads without a view, and uploads that fail alone have their own backoff. A model that does not decode counts as absent.
- **Tests.** `tests/client/test_recalls.py`.
- **Cost.** While a resend is open, a store asks for a view every 15 s, and each reply repeats the changed sections.
