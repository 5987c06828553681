"""A store's quotas of capped offers."""
