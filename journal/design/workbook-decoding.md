# Decoding workbooks without a loader

The import needs four things of a cell: its value, its number format, whether a formula has a result, and what covers it.
0.4.0 used openpyxl's loader and a subclass of its private sheet parser. That misread some valid files and refused others.

| Option | Result |
|---|---|
| python-calamine | Tried on a file from excelize: a formula without a result is `''`, which is the worst of these bugs. Its cells also have no number format |
| openpyxl's loader, after rewriting the parts that it rejects | Not built. It validates fonts, fills, names, filters and views, so the list of rewrites has no end. It also deletes every `x005F_` from shared strings before a caller sees them |
| Converting with LibreOffice | Too large a dependency for a replica. It also kept XlsxWriter's placeholder 0 as a result |
| **defusedxml on the four kinds of part that determine a cell's text** | Chosen. openpyxl's public functions still convert dates, references and built-in formats, and no private one is used |

## Checks

One offer, with a literal cap and with a formula, was written by openpyxl, XlsxWriter, pandas, PyExcelerate, excelize, ExcelJS, SheetJS,
xlsx-populate, excel4node and write-excel-file, the last five in New York's time zone. LibreOffice 7.4 saved all 32 files again, and Gnumeric five, in two dialects.

| Of 74 files | 0.4.0 | Now |
|---|---|---|
| Read correctly | 36 | 51 |
| Misread silently | 15 | 0 |
| Refused for a style | 2 | 0 |
| Refused for a formula without a result | 14 | 16 |
| Refused for a value that the second program had damaged (a cap of 0, a date in 1905) | 7 | 7 |

No file came from Excel, Numbers or Google Sheets. The three example files as CSV, and the two flyers as XLSX, were rewritten in 298 ways, and none was misread.

10,000 rows of seven columns take 3.2 to 3.5 s of CPU, against 3.0 to 3.3 s (three alternating runs on a busy host). Five rows take 6 ms, against 13 ms.

## Choices

- A hidden time is dropped with a warning, and is not refused: ExcelJS stores one in every date outside UTC. East of UTC it stores the day before, which a spreadsheet program shows too.
- If the writer requests a calculation, 0 and empty text count as placeholders. Empty text is a result only if the formula contains `""`.
  Without that request, a placeholder cannot be told from a result.
- Some built-in formats are a date in one East Asian edition and a time in another. They are read as dates, and a bare time is refused either way.
- Hidden rows still count, as in a CSV export.
