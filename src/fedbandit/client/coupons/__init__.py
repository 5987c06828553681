"""Printed coupons: their codes, and outcomes that arrive at another store."""
