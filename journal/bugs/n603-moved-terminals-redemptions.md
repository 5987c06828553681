# N603: redemptions of a moved terminal's coupons have no offer (open)

- **Found by** an independent tester (a model).
- **Cause.** The new store counts the print, and the old one the redemption, whose offer only the print's report names.
  The sum cannot join them, because the redemption's fingerprint is keyed and the print's is not.
- **Not tried.** An unkeyed fingerprint would show head office which coupon was redeemed. The report would have to reach the old store.
- **Test.** The xfail `test_redemption_of_a_moved_terminals_coupon_is_billed_to_its_offer`.
