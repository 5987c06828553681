"""Tables from XLSX files. The client's distribution omits this package and openpyxl."""
