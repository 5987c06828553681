"""Measurements of the store's learner by itself. journal/design/store-learner.md has their results."""
