# K587: a typed ID or time zone meant something else than in a file

- **Found by** an independent tester (a model), who compared the interfaces' code.
- **How it showed.** `beer  6pack` from a form and from a flyer became two offers, each with its own cap. `--time-zone EST` shifted summer dates by an hour, although the stores' file refuses that name.
- **Cause.** Only a file's cells passed through `normalize_cell`, and time zone names were validated twice.
- **Fix.** Arguments and form fields are normalized like cells. A cell also names an offer that the API or 0.4.0 stored under the raw text, and the coordinator refuses a second
  spelling. One function validates a zone's name.
- **Test.** `tests/admin/test_typed_texts.py`.
