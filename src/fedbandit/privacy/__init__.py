"""Noise and budget accounting."""
