"""A statistical privacy audit of the real client. docs/privacy.md describes it."""
