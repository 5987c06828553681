"""Runs the estimator on the leader, and publishes its results."""
