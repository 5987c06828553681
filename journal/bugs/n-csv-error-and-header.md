# A CSV file could add `#ÜBERLAUF!` as a name, or a `;` to each segment

- **Found by** an independent tester (a model) of the operator's tools, as leads.
- **Cause.** The translations of `#SPILL!` were missing. The check for a second delimiter missed a header that ends in an empty title, as in `;,`.
  An independent reviewer (a model) found the same for a title of only delimiters, as in `;,;`.
- **Fix.** All are refused.
- **Tests.** `test_localized_error_cell_is_refused` and `test_lines_that_end_with_another_delimiter_are_refused`.
- **Cost.** None.
