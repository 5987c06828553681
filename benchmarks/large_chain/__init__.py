"""Weeks of flyers, enrolments and recalls in a large chain, with segments, tags, caps and both privacy modes."""
