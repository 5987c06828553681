"""The replicated state, its commands and its stored form."""
