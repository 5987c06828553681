"""Stores as operating system processes, each running the real client. Imports nothing of the server side."""
