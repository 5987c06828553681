# `coupons split` and `import` dropped coupons above the header

- **Found by** an independent tester (a model) of the clients, as a lead.
- **Cause.** Up to 30 lines above a header count as titles. In a sorted or concatenated file they are coupons.
- **Fix.** A valid coupon code in such a line rejects the file. The next tester found that a code with spaces was still dropped.
- **Test.** `test_coupon_above_the_header_is_refused_but_a_title_is_not`.
- **Cost.** A title cannot contain a valid coupon code. One in 32 titles of exactly 20 letters and digits, without U, is one.
