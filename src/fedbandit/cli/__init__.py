"""The fedbandit command."""
