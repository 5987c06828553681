# K583: a double-click on Pause resumed the offer, or paused another

- **Found by** an independent tester (a model), in Chromium, with clicks 180 to 300 ms apart.
- **How it showed.** The offer was paused and resumed, or the row that the banner had moved under the pointer was paused too.
- **Cause.** The next page loads between the clicks, and its form is new, so the server sees two valid submissions. The same let a double-click on
  Save overwrite the conflict that the first click had returned.
- **Fix.** Every control that makes a change ignores the pointer for 0.7 s after its page appears (CSS, so it needs no script), and again whenever a refresh
  moves or replaces a button. A click that the system counts as the second of a series submits nothing, however slow the double-click is.
- **Rejected.** Refusing a Resume shortly after a Pause on the server protects no other row, and a pause must never be refused.
- **Test.** `tests/console/test_browser_edits.py`: double-clicks through the DevTools protocol, and the state of the controls at 500 ms.
- **Cost.** Buttons are dimmed and inert for 0.7 s. The keyboard is not delayed: a new page focuses no button that makes a new change.
