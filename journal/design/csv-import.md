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

## Misreadings that the release still had

Nine more cells were read with a wrong value and no message. Each is now refused or read one way, and no new guess was
added.

| Cell | Was | Now | Rejected |
|---|---|---|---|
| `95¢` | 95 | refused | dividing by 100: the column's other cells may be in cents too |
| unquoted `1,80` | 1, and a window of 80 s | refused if the row's cell count differs from the header's | refusing every short row: people and Excel omit trailing separators |
| `'0007`, `="0007"` | a second store | refused | stripping the marker: an ID may contain one |
| `7.0`, `1,007` | a second store | refused if it matches an absent store | |
| `31-Dec-99` | 1999, while `12/31/99` was 2099 | 2099 | |
| the title `Value (%)` | `value` | not that column | |

A row with an unquoted `1,80` and exactly one missing cell has the header's length, and cannot be told from a valid one.

An import used to replace whole offers, so a file of prices cleared every end date. The parser now starts from the
listed offer and sets only the columns in the header.

Rewriting the two example files and one with every column in 70, 51 and 70 ways gave no misreading.

## Settings in store.toml

`write-configs` keeps every field that the operator's machine does not generate. The budget is both generated and
editable, so a budget field counts as edited if its value was never issued to that store. Comparing with the last
issued value only would have frozen the old value after each `set-privacy`.

## The campaign's period

Enforcing `campaign_end_s` everywhere would have stopped an upgraded chain whose planning horizon had passed, and made
a store with a slow clock serve nothing before its first view, because `init` sets the start to now. So `set-campaign`
sets a flag, and the coordinator clamps each offer's dates in the catalogue that a store receives. The same per-store
catalogue enforces `segments` and a fixed holdout, so terminals, offline stores and stores on 0.1 need no new logic.

## Each input as read

| Input | Read as | Option |
|---|---|---|
| Text | UTF-8, which Excel calls "CSV UTF-8" | `--encoding cp1252` for Excel's plain "CSV" |
| `1234.5`, `1,234.50`, `1.234,5`, `1 234,5 €` | the number | |
| `1.234` or `1,234` | like the column's other values; refused if they do not settle it | `--decimal-mark` |
| `2027-02-01`, `1 Feb 2027`, `2027-02-01T08:00+01:00` | the date or time, in UTC unless it has an offset | `--time-zone Europe/Berlin`, or `FEDBANDIT_TIME_ZONE` for all commands |
| `01/02/2027` | like the file's other dates; refused if they do not settle it | `--date-order dmy` |
| The segments `City`, `city`, `city.` and `city;` | one segment, with a warning: a spelling without a final separator, then the enrolled one, then the most frequent | |
| A last row `Total` with an empty name or segment | ignored, with a warning; any other totals row is refused | |
| The ID `7` when `007` exists and is not in the file | refused, because the spreadsheet probably dropped the zeros | |
| `46419` as a date, `4E+12` or `'007` as an ID, `95¢`, an unquoted `1,80`, `24:00`, `#N/A` | refused | |
| A line above the header | a title, with a warning; refused if it looks like a row, as after sorting | |
| A second header with other titles, or in another order | refused | |
| The column `segment` in the CSV of `offers rank` | refused, because it would limit the offers to that segment | |

In a workbook:

| Input | Read as |
|---|---|
| Several sheets | the only visible one with the columns, or the one of `--sheet NAME`. Hidden rows count |
| A number or a date | its stored value, with the unit that its format displays, and without options. Text cells are read as in CSV |
| A number as an ID or text | as displayed with the format General, `000` or `0.00`, so leading zeros stay. Refused with another format, or above 15 digits |
| A date outside `start` and `end` | refused, because the spreadsheet converted it |
| A formula | its saved result; refused without one |
| Cells merged downwards | the same value in each row. Merged into a known column to the right, they are refused |
| Over 32 MiB or 100 times its size when unpacked, or about 350,000 cells in all sheets | refused before it is parsed |
