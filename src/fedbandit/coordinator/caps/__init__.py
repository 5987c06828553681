"""Grants of print and redemption caps to stores, in rounds of tranches."""
