# Lines that end with `;;` changed every store's segment

- **Found by** an independent tester (a model) of the operator's tools. A comma-separated file gave the segment `city;;`.
- **Cause.** Titles ignore punctuation, but cells keep it.
- **Fix.** A used last title that ends with another delimiter rejects the file.
- **Test.** `test_lines_that_end_with_another_delimiter_are_refused`.
- **Cost.** None.
