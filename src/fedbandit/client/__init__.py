"""The library that runs in a store."""
