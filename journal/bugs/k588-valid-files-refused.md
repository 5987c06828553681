# K588: valid files were refused

- **Found by** an independent tester (a model).
- **How it showed.** Dates in the built-in East Asian formats were "serial numbers". An empty fill, a font family, print titles or another part name made a workbook "not valid".
  A CSV cell with 25,000 store IDs was blamed on quotes.
- **Cause.** openpyxl's loader validates everything and knows only the common formats. Part names were fixed. The `csv` module limits a field to 131,072 characters.
- **Fix.** Parts are found by their relationships, and only number formats are read from the styles ([design](../design/workbook-decoding.md)). Strict files are read too.
  A CSV cell can have 4,000,000 characters.
- **Test.** `test_equivalent_markup_gives_the_same_offer` and `test_longest_list_of_store_ids_fits_in_a_cell`.
- **Cost.** Reading a table raises the process's `csv.field_size_limit`, because the module has no limit per reader.
