"""HTTPS requests to the replicas."""
