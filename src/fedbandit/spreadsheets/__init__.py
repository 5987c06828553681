"""Stores and offers from CSV files, as spreadsheet programs save them."""
