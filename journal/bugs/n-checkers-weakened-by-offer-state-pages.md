# Two fault checkers had become weaker than in 0.4.0

- **Found by** an independent reader (a model).
- **Cause.** `check_recalls_are_in_every_reply` judged each reply's pages alone, so an offer state in several replies could omit a recall.
  `complete_views` let a profile excuse a missing catalogue, although it only displaces the model.
- **Fix.** The first joins a state's pages by their tag, and judges each of its replies by all of them. A profile excuses only the estimates.
- **Test.** `test_offer_state_in_two_replies_must_include_the_recall` and the corruption `send_a_profile_instead_of_the_catalogue`.
- **Cost.** None in the product. If some page of a state is in no reply, the checker still cannot show that the state omits a recall.
