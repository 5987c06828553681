# A store that missed a second recall was listed as current

- **Found by** an independent tester (a model) of the operator's tools. Its replica had crashed just after sending it a resume.
- **Cause.** The second pause gave the tag that the store had confirmed for the first, and only a later tick would have cleared it.
- **Fix.** Each change clears the confirmations of the stores that it affects.
- **Test.** `test_confirmation_does_not_count_again_after_an_unreported_change`.
- **Cost.** 4 ms per change with 12,000 stores. A store that is offline through a change and its reversal counts as outdated.
