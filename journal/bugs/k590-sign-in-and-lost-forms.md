# K590: sign-in detours, lost forms and misplaced errors

Found by independent testers (models), by script and in Chromium. The tests are in `tests/console/`: `test_browser_outcomes.py`, `test_access.py` and `test_offer_forms.py`.

| How it showed | Cause | Fix |
|---|---|---|
| Behind a proxy with Basic authentication, `/` never reached the sign-in page | Any credentials counted as known | They are looked up |
| Signed-out links got a Basic challenge | Every page that the viewer token opens sent one | **Partly fixed.** A link on another site leads to the sign-in page, and the challenge's own page keeps the target |
| Signing in again lost the form | The body was not read without a session | Up to 8 KiB are, and the sign-in form carries them. A larger form survives a sign-in from another tab and a reload |
| Reversed days, and saving a retired offer, lost the form | Both led to the error page | The browser refuses reversed days. A retired offer's form returns as a new offer's |
| An unknown tag named no line, and marked the ID field | The coordinator's message starts with `offer_id` | It also names the field, and the preview and `offers import` add the line |
| A double-click on Sign in said "from another site" | The first reply had replaced the cookie | The second submission is dropped, or keeps the first one's session |
| A blank user name showed a decoder's error | Only the schema checked it | A plain message |
| A long segment name overflowed a phone | A flex item's minimum width | It may shrink |

**What failed.** A first version let a same-origin sign-in with an outdated CSRF token start a session. The page that keeps a form answers a POST, so after a sign-out,
Back and a reload would have sent the token again and signed in. Such a request now only keeps an existing session of the same credential.

A second version sent the challenge only at `/dashboard`. That broke `tests/admin/test_dashboard.py`: with the password in its URL, Chromium waits for a challenge
on every page. Such a display's first request has the same headers as a pasted link, or one from a mail program. So these still get the challenge in a browser
that has never opened the sign-in page (`test_link_from_another_program_leads_to_the_sign_in_page`, expected to fail). A fix needs a separate URL for displays, which breaks the existing ones.

**Cost.** A replica parses up to 8 KiB of any form before it checks the session, as it did for the sign-in form.
