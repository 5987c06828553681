"""Benchmarks of fedbandit. Run each with `python -m benchmarks.NAME`."""
