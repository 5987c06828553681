# K544: one row made the whole sum fail, and a week's files did not fit its command line

- **Found by** independent testers (models): a scanned ID with a carriage return, a day in 1970, and 55,000 arguments.
- **Cause.** The sum read exports with the rules for an operator's flyer, which refuse IDs and dates that a store can have. It took only
  arguments, and kept an entry in memory for each store and day.
- **Fix.** An unchanged export has its own parser, which takes any ID and date. An ID that looks damaged by a spreadsheet, such as `4E+12`, is exported with an apostrophe.
  The sum takes directories and concatenated exports, and keeps its series and sums in a temporary SQLite file.
- **Same kind.** A day whose only print was withdrawn had no row, so an earlier export's print stayed in the bill. It now has a row of zeros.
- **Tests.** `test_sum_accepts_whatever_a_store_exports` and the two after it.
