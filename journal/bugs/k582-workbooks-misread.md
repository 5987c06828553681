# K582: workbooks were misread silently

- **Found by** an independent tester (a model). The last four rows came from comparing the reader with ECMA-376.
- **How it showed, and the cause.**

| Cell | Was read as | Cause | Now |
|---|---|---|---|
| A formula of type `str` without a result | Empty: no end and no cap | An absent `<v>` was taken for an empty one | Refused |
| A date with a hidden time | That time, so the last day was lost | Any time but midnight counted | The displayed day, with a warning |
| `_x00E9_`, `_x005F_x000D_`, `x005F_` | Undecoded, decoded twice, deleted | openpyxl and the reader each decoded a part | Decoded once |
| A cell of an uncalculated array formula; an error without text; inline text in `<v>` | Empty | The cell has no value where openpyxl looks | Refused; refused; read |
| A title that is an uncalculated formula; a value under the second column of a merged title | An ignored column | | Refused |
| A value that a merged cell covers | That value | It overrode the merged cell | Dropped |
| Text in the format `"SKU-"@`; 0.2 in `0.0%` or 101.102 in `0` as text | Not the displayed text | | As displayed; refused if digits are hidden |

- **Fix.** `workbooks/cells.py` decodes each cell itself ([design](../design/workbook-decoding.md)).
- **Test.** `tests/spreadsheets/test_workbook_markup.py` and `test_workbooks.py`.
- **Cost.** A flyer that relied on a hidden time now ends at midnight. Large sheets take up to 8% longer.
