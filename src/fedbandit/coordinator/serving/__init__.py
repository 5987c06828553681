"""The API that stores call."""
