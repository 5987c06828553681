"""Federated, differentially private coupon selection for a chain of stores."""
