# K542: a redemption returned `RECORDED` and was never billed

- **Found by** an independent tester (a model), who killed a terminal between its offline prints and its next save.
- **Cause.** The outcome of an offline coupon waited for the terminal's report, which names the offer. Only that report counted it.
- **Fix.** It counts at once under the empty offer ID. The report moves it to its offer, on the same day. A start counts the outcomes that 0.4.0 has kept.
  The print stays uncounted, because its day and offer are lost.
- **Tests.** `test_redemption_counts_without_an_offer_until_its_terminal_reports` and `test_redemption_that_release_0_4_has_kept_counts_once`.
