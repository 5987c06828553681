# K444: an unquoted decimal comma in a row that lacks one cell

- **Found by** an independent tester (a model).
- **How it shows.** Under `offer_id,name,value,outcome_window_s`, `tea,Tea,1,80` has the value 1 and a window of 80 s.
- **Why no reader can fix it.** Every CSV writer produces exactly these bytes for the value 1 and the window 80. A reader that returns 1.80 misreads that file.
  One that refuses them refuses each valid flyer with a whole value before a number below 100, such as `2,30`, and saving it again from a spreadsheet does not help.
- **What changed.** Such a row gets a warning with its line, on the command line and in the preview. Quotes or `1.00` remove it. This is not a fix.
- **Test.** `test_two_cells_that_may_be_one_amount_are_reported`. It also showed that a quoted `"1,80"` was refused as the last cell of a short row, which is fixed.
- **Check.** An independent tester (a model) found the proof sound for `1,80` alone. Refusing a leading zero, as in `1,05`, or asking for `--confirm` would fix a part, and `1,250` gets no warning. So the bug stays open.
