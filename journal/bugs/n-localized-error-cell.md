# A localized error cell became a segment

- **Found by** an independent tester (a model) of the operator's tools. `#NV` moved a store.
- **Cause.** Only English Excel's error values were refused.
- **Fix.** Those of six more languages, LibreOffice and Google Sheets are too. A general pattern would refuse names such as `#SALE!`.
- **Test.** `test_localized_error_cell_is_refused`.
- **Cost.** None. Other languages' values still pass as text.
