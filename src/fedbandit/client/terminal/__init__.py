"""A checkout terminal's client of the agent."""
