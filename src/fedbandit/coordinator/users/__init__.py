"""Named users: their roles, credentials and sessions."""
