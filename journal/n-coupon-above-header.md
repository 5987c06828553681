# `coupons split` and `import` dropped coupons above the header

- **Found by** an independent tester (a model) of the clients, as a lead.
- **Cause.** Up to 30 lines above a header count as titles. In a sorted or concatenated file they are coupons.
- **Fix.** A valid coupon code in such a line rejects the file.
- **Test.** `test_coupon_above_the_header_is_refused_but_a_title_is_not`.
- **Cost.** A title cannot contain a valid coupon code.
