"""Versioned messages, typed refusals, limits and configuration files."""
