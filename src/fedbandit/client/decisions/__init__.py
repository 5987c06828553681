"""The decision path, and the decisions that can still take an outcome."""
