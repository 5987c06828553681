"""The pages on which users sign in and make changes."""
