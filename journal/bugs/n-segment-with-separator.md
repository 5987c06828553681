# An offer could not be limited to a segment with a comma

- **Found by** an independent tester (a model) of the reports, as a lead. `north, east` was a valid segment of a store, but two segments of an offer.
- **Cause.** The list had no quoting.
- **Fix.** A name with a separator is quoted, also by `offers list`. Quotes around any other name stay part of it, as before.
- **Test.** `test_quoted_segment_can_contain_a_separator`, `test_listed_segments_are_read_back`.
- **Cost.** `offers list` also quotes a name that contains a quotation mark.
