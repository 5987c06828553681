"""A randomized experiment over stores, which measures what learning earns."""
