"""The store's view, and which of its offers the store may serve."""
