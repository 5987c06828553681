# K1: a busy store ranked offers by value alone

**Found.** An independent tester (a model) of campaigns saw a store serve its worst offer after 200,000 checkouts.

**Cause.** The delay fit put a floor under each bin's probability but not under the reported share. A distribution under which nothing is reported yet then won, and every rate became 99.9%.

**Fix.** Both tables got the floor. The fix of K2 then replaced that fit.

**Test.** `test_rates_are_recovered_after_400_000_checkouts_with_delays_of_seconds`.

**Cost.** None.
