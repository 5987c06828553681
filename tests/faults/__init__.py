"""Fault injection under load, with a recorded history and one checker per promise. See docs/promises.md."""
