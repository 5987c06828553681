# A rarely assigned offer lost its honest rows

- **Found by:** The reproduction of K95, whose set-up sometimes found an offer with increments and no estimate.
- **Cause:** A row's offer draw was judged by its offer's observed frequency in the panel. With 185 runs of 60 offers, that is often low by chance,
  and an offer's only row lost 14% of its weight on average.
- **Fix:** The frequency counts one more row, which leaves under 5%.
- **Test:** `test_offer_that_the_lottery_rarely_assigns_keeps_its_rows`.
- **Cost:** A faulty store's row of an offer that nobody else measures passes twice as often.
