# K111: Small errors of the dashboard

- **Found by:** An independent tester (a model) of the dashboard.
- **Symptom:** "<1%: too close to call" after many offers were added, a gain of ±17% with one offer, no result for a
  store ID with a trailing space, JSON at `/dashboard/foo`, and names that a phone cut.
- **Cause:** Offers without evidence compete by their prior. Errors that cancel were added. The search was exact, only
  known paths had pages, and names were clamped to two lines.
- **Fix:** The text names the offers without evidence. One offer has no error. The search strips spaces, unknown pages
  get the error page, and narrow screens wrap names.
- **Test:** `tests/admin/test_dashboard.py`, in Chromium, and `tests/admin/test_rankings.py`.
