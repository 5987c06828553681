# Workbook cells that were misread without an error

| Cell | Was read as | Cause | Now |
|---|---|---|---|
| `print_cap` with the result 15.625 of `=250/16` | 15,625 | `parse_count` took a stored number's point for a thousands separator | Refused |
| `outcome_window_s` 14 with the format `0 "days"` | 14 seconds | The format's text was dropped, although a CSV export has it | 14 days. An unknown unit is refused |
| `value` 95 with `0¢`; `prior_rate` 0.5 with `0.0"%"` | 95; 50% | The same | Refused, as in CSV; 0.5% |
| One date merged across `start` and `end` | An offer without an end | A covered cell is stored as empty | Refused |

`NumberText.unit` carries the format's text to each column's parser. Appending it to the cell's text would be simpler, but
would refuse harmless formats such as `0.00 "CHF"` and `0 "pcs"`. For that reason a count still ignores its unit: 50 with
the format `0"k"` is a cap of 50.
