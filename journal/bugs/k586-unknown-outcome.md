# K586: a page said "nothing was changed" while the outcome was unknown

- **Found by** an independent tester (a model), in Chromium.
- **How it showed.** Without a quorum, "Submit again" said that nothing was changed, and the first submission then applied. A stopping replica answered a
  form with JSON. No page showed `is_mirrored`, or the consequences that need no confirmation.
- **Cause.** A refusal described one request, but users read it as the fate of their form. The ingress worker has no templates. `submit_form` dropped the reply.
- **Fix.** A refusal that precedes the look-up of the form's receipt says only that *this submission* was not taken. Marking repetitions would not work:
  a reload sends the same bytes, perhaps to another replica. The worker sends a plain page to a request that accepts HTML. The redirect carries the
  consequences, signed with the cookie. The page reads from the state whether a majority has mirrored the change, so that warning ends by itself.
- **Test.** `tests/console/test_browser_outcomes.py`. The worker's page is tested with an oversized file, because a stopping worker refuses for only 2 s.
  The stop itself was checked once in Chromium: the page appeared, and a reload after the restart applied the change.
- **Cost.** A first submission without a quorum gets the same cautious text. A repeated submission's page lacks the consequences, as the API's reply does.
