# Offers and stores above the header were dropped

- **Found by** an independent tester (a model) of the operator's tools. In a file sorted with its header, `--retire-missing` retired three of five listed offers.
- **Cause.** Every line above the header counted as a title.
- **Fix.** A line that fills the main columns rejects the file if it has an amount, or a key with the kinds of characters of a row's.
  Any other gives a warning. Refusing every line with several cells would refuse titles such as `Exported,2027-01-09`.
- **Test.** `test_row_above_the_header_is_refused`, `test_title_above_the_header_is_ignored_with_a_warning`.
- **Cost.** A title that looks like a row must be deleted.
