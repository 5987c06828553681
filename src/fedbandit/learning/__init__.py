"""Index, estimator, demand and trigger. No I/O."""
