"""Restores: the copies of the settings, and the first state of a new epoch."""
