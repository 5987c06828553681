"""A store's posterior, index and sharing policy. No module here does I/O."""
