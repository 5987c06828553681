"""The model in a view, and its codec."""
