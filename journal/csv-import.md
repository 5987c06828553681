# Reading spreadsheets without guessing

A misread value or date silently changes which offer 12,000 stores show, so a refusal is always cheaper than a guess.

| Problem | Rejected | Chosen |
|---|---|---|
| Delimiter | `csv.Sniffer`: decimal commas and title rows mislead a frequency count | the first line and delimiter under which every required column is named |
| `1.234` | deriving the decimal mark from the delimiter: some programs write `"1,5"` between commas | both readings of each cell; the column's unambiguous cells decide, or else `--decimal-mark` |
| `01/02/2027` | `dateutil`, which picks an order for each cell separately | the same rule across `start` and `end`, or else `--date-order` |
| Encoding | detection, which can return wrong text without an error | UTF-8, and an error that names `--encoding` |
| `007` saved as `7` | accepting it: the store would be enrolled again, with a second budget | refused if it matches an enrolled store that the file lacks |

One trap: an ISO date is "unambiguous", but says nothing about the order of the other dates. It must not count as
evidence, or `01/02/27` beside `2027-03-31` would be read as 27 February 2001.

A sample was rewritten in 73 ways in which people and spreadsheet programs save files. 47 gave the same offers. The 9
with changed text gave that text, and 17 were refused with a message that names the cause. None was misread or crashed.
