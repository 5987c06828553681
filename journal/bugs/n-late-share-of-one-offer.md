# The chain missed one offer's late redemptions

- **Found by:** An independent tester (a model) of learning.
- **Symptom:** With a narrow interval, a true 18% showed as 2% if it was redeemed later than others with its window or after its window was lengthened,
  and as 7% if 60% of its redemptions were late. Nightly imports gave 30% for a true 12%.
- **Cause:** One log-logistic delay served a whole window class and all of an offer's rows. Equal rates at short waits proved it short, so no longer wait was
  ever requested. Delays and cycles were also refitted from the same residuals, and both explained them.
- **Fix:** `estimation/late_shares.py` gives each offer a share that arrives later within its window. The survey waits until it is resolved, and an interval includes each share
  that the rows allow. A row keeps the window of its time. The delays are refitted first. In simulations of nightly imports, the intervals that missed by over 10% fell from 11% to 2%.
- **What failed:** With one shape of the late delay, short waits ruled it out too early. A panel of the few stores that the information needs got no weight.
  A posterior quantile left out a delay of 12 to 24 hours before any row had waited that long. Without the past windows, a rate reached 72%.
- **Second tester (a model):** A new window dropped the late share of earlier rows, and the window was rounded down to its class. Each past class now has
  its own late shares, and the check uses the class's longest window. Redemptions that all arrive at 90% of the window still leave a cold fit 10% to 33% low, within its interval.
- **Test:** `tests/learning/test_late_shares.py` and `test_rows_from_before_a_longer_window_do_not_rule_out_a_delay`.
- **Cost:** About 3% ± 3% more regret with long windows. Their intervals reach 100% until rows have waited for most of the window, and a rate with
  partly late redemptions stays low for two to four windows. The state records past windows.
- **Open:** That low rate. `test_offer_with_partly_late_redemptions_has_its_rate_after_one_window` is expected to fail.
