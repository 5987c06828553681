"""Answers reports in a second process, from its own copy of the state, so that they do not delay uploads."""
