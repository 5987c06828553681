# An offer's end moved its rate

- **Found by:** A model, once, after an upgrade: 13.8% became 5.8%. It needs no upgrade.
- **Cause:** Ended offers were fitted alone, so one with few rows fell towards the default rate of 4% instead of the other offers' level.
- **Fix:** That fit includes the other offers' last 20,000 rows before the end.
- **Test:** `test_end_of_an_offer_with_few_rows_does_not_move_its_rate`.
- **Cost:** That cold fit has up to 20,000 more rows. It was not timed.
