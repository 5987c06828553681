"""The store's background thread: its steps and its sleep."""
