# K584: Back and Save reverted a colleague's payload

- **Found by** an independent tester (a model), in Chromium.
- **How it showed.** After Back, the form had the user's old payload, and Save wrote it over a newer one without a conflict.
- **Cause.** Outside the back-forward cache, a browser loads the page again and restores what was typed, but not the hidden fields. The old text then looked like
  an edit of the new one. Only single-line fields had `autocomplete="off"`. The zone, and the boxes that confirm a retirement or a list of consequences, were restored too.
- **Fix.** Every form except the sign-in has `autocomplete="off"`. A page from the cache keeps its old position, so it conflicts as before.
- **Test.** `test_back_and_save_keeps_a_newer_payload`, with and without the cache, and `test_back_restores_no_ticked_box`.
- **Cost.** Outside the cache, Back loses unsaved text, as it already did in the other fields.
